"""Links the searches of a transcript through repeated addresses, results and tokens."""

from dataclasses import dataclass

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components
from transcript import Observation
from workload import Floats, Integers


@dataclass
class LinkedView:
    """S-terms are numbered by their tokens."""

    # The s-term of each search.
    s_terms: Integers
    list_lengths: Floats
    # S-terms by s-terms: the number of documents that are known to be in both lists.
    overlaps: Floats
    # Searches by s-terms: the number of results that are known to be in the s-term's list.
    result_overlaps: Floats
    # Searches by x-terms: equal values for x-terms that are known to be the same keyword.
    x_classes: Integers


def number_values(values: Integers) -> Integers:
    return np.unique(values, return_inverse=True)[1]


def find_components(groups: Integers, members: Integers, group_count: int) -> Integers:
    """Returns the component of each group. Groups with a common member are connected."""
    columns = group_count + number_values(members)
    size = int(columns.max(initial=group_count)) + 1
    graph = csr_array((np.ones(len(groups), bool), (groups, columns)), shape=(size, size))
    return connected_components(graph, directed=False)[1][:group_count].astype(np.int64)


def link_documents(observations: list[Observation]) -> tuple[Integers, Integers, Integers]:
    """Returns the search and the document of each candidate, result and get, and 1 for a result."""
    groups, members, searches, is_result = [], [], [], []
    get_numbers: dict[bytes, int] = {}
    start = 0
    for index, seen in enumerate(observations):
        row_count, term_count = (
            seen.addresses.shape if seen.has_common_order else (seen.addresses.size, 1)
        )
        result_rows = np.array(seen.result_rows or range(len(seen.results)), np.int64)
        groups += [start + np.arange(row_count).repeat(term_count), start + result_rows]
        members += [seen.addresses.ravel(), np.array(seen.results, np.int64)]
        row_count = max(row_count, len(seen.results))
        if seen.get_request:
            groups.append(np.array([start + row_count]))
            members.append(np.array([~get_numbers.setdefault(seen.get_request, len(get_numbers))]))
            row_count += 1
        searches.append(np.full(row_count, index))
        is_result.append(np.bincount(result_rows, minlength=row_count))
        start += row_count
    documents = find_components(np.concatenate(groups), np.concatenate(members), start)
    return np.concatenate(searches), documents, np.concatenate(is_result)


def link_x_terms(observations: list[Observation]) -> Integers:
    x_count = len(observations[0].pair_tokens)
    groups = [np.arange(len(observations) * x_count)]
    members = [np.array([seen.pair_tokens for seen in observations], np.int64).ravel()]
    for index, seen in enumerate(observations):
        probed_terms = [term for term in range(x_count) if term not in seen.pair_counts]
        if len(probed_terms) == seen.addresses.shape[1] > 0:
            # Format 5 addresses are so short that they collide, except among those that hit.
            addresses = seen.addresses[seen.result_rows] if seen.results else seen.addresses
            salts = np.array(seen.results or [0], np.int64)[:, None]
            groups.append(np.tile(index * x_count + np.array(probed_terms), len(addresses)))
            members.append((addresses ^ salts).ravel())
    classes = find_components(np.concatenate(groups), np.concatenate(members), len(groups[0]))
    return classes.reshape(len(observations), x_count)


def link_searches(observations: list[Observation]) -> LinkedView:
    s_terms = number_values(np.array([seen.s_token for seen in observations]))
    list_lengths = np.zeros(s_terms.max() + 1)
    list_lengths[s_terms] = [seen.list_length for seen in observations]
    searches, documents, is_result = link_documents(observations)
    document_count = int(documents.max(initial=0)) + 1
    lists = csr_array(
        (np.ones(len(documents), bool), (s_terms[searches], documents)),
        shape=(len(list_lengths), document_count),
    ).astype(np.float64)
    results = csr_array(
        (is_result.astype(np.float64), (searches, documents)), shape=(len(s_terms), document_count)
    )
    results.eliminate_zeros()
    return LinkedView(
        s_terms=s_terms,
        list_lengths=list_lengths,
        overlaps=(lists @ lists.T).toarray(),
        result_overlaps=(results @ lists.T).toarray(),
        x_classes=link_x_terms(observations),
    )
