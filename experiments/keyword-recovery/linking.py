"""Links the searches of a transcript through repeated tokens and addresses, across segments.

A *node* stands for one unknown keyword. It is a scanned list, or the x-terms whose probes share
addresses, or both. A *pair* is an s-term with one x-term, however often it was searched.
"""

import itertools
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple, TypeVar

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components
from transcript import ADDRESS_BYTES, Column, Observation, Scheme
from workload import TERM_COUNT, Integers

NONE = -1
SLOTS = (0, 1)

Item = TypeVar("Item")


@dataclass
class Node:
    # By segment.
    list_lengths: dict[bytes, int] = field(default_factory=dict)


@dataclass
class Pair:
    s_node: int
    x_node: int
    # Whether its repeats can be recognized.
    is_visible: bool
    search_count: int = 0
    # Of the scans that could have needed a probe of the x-term, those that did.
    scan_count: int = 0
    probe_count: int = 0
    # By segment: the length of the list and the bits of the column.
    columns: dict[bytes, tuple[int, int]] = field(default_factory=dict)
    addresses: list[Integers] = field(default_factory=list)


@dataclass
class Search:
    index: int
    s_node: int
    # The segments that scanned `s_node`. The others have it resident, and scanned a later term.
    views: Observation
    # The lists of x-terms, from those other segments or from the explanation of an empty result.
    x_lists: set[int]
    pairs: list[int] = field(default_factory=list)


@dataclass
class LinkedView:
    nodes: list[Node]
    pairs: list[Pair]
    searches: list[Search]
    # Format 7 only.
    column_count: int = 1
    has_resident_columns: bool = True


class Occurrence(NamedTuple):
    """A token, or a set of addresses, in one request. It is valid in one segment only."""

    identifier: Hashable
    search: int
    segment: Hashable
    # Its index among those of the search in the segment.
    position: int


def cluster_identifiers(
    occurrences: Iterable[Occurrence], min_capacity: int = 0
) -> dict[Hashable, int]:
    """Gives the identifiers of one keyword the same label, from the searches that they share."""
    uses_by_identifier = defaultdict(list)
    capacities: dict[int, int] = defaultdict(lambda: min_capacity)
    for use in occurrences:
        uses_by_identifier[use.identifier].append(use)
        capacities[use.search] = max(capacities[use.search], use.position + 1)
    # By search, label and segment.
    positions: dict[int, dict[int, dict[Hashable, int]]] = defaultdict(dict)
    labels, new_labels = {}, itertools.count()
    for identifier, uses in sorted(uses_by_identifier.items(), key=lambda item: -len(item[1])):
        votes: dict[int, float] = defaultdict(float)
        total_weight = 0
        for _, search, segment, position in uses:
            # Once every term of a search has a label, the identifier must have one of those.
            weight = 10 if len(positions[search]) >= capacities[search] else 1
            total_weight += weight
            for label, by_segment in positions[search].items():
                if segment not in by_segment:
                    votes[label] += weight + (position == next(iter(by_segment.values()))) / 100
        label = max(votes, key=votes.__getitem__, default=NONE)
        labels[identifier] = label if votes[label] > 0.6 * total_weight else next(new_labels)
        for _, search, segment, position in uses:
            positions[search].setdefault(labels[identifier], {})[segment] = position
    return labels


def link_lists(observations: list[Observation]) -> LinkedView:
    occurrences = (
        Occurrence(token, index, segment, position)
        for index, observation in enumerate(observations)
        for segment, view in observation.items()
        for position, token in enumerate(dict.fromkeys(scan.token for scan in view.scans))
    )
    # Segments scan different terms of a search where the rarest is resident in only some.
    numbers = cluster_identifiers(occurrences, TERM_COUNT)
    linked = LinkedView([Node() for _ in set(numbers.values())], [], [])
    for index, observation in enumerate(observations):
        views: dict[int, Observation] = defaultdict(dict)
        lists = set()
        for segment, view in observation.items():
            views[numbers[view.scans[0].token]][segment] = view
            for scan in view.scans:
                lists.add(numbers[scan.token])
                linked.nodes[numbers[scan.token]].list_lengths[segment] = scan.length
        if views:
            s_node, s_views = max(views.items(), key=lambda item: len(item[1]))
            linked.searches.append(Search(index, s_node, s_views, lists - {s_node}))
    return linked


def order_columns(linked: LinkedView) -> None:
    """Sorts two columns by the shorter arc between their indexes, which no rotation changes."""
    scans = [
        (key, view.scans[0]) for search in linked.searches for key, view in search.views.items()
    ]
    column_counts: dict[bytes, int] = defaultdict(int)
    for segment, scan in scans:
        for column in scan.columns:
            column_counts[segment] = max(column_counts[segment], column.index + 1)
    for segment, scan in scans:
        indexes = [column.index for column in scan.columns]
        if indexes and 2 * (indexes[-1] - indexes[0]) > column_counts[segment]:
            scan.columns.reverse()
    linked.column_count = int(np.median(list(column_counts.values()) or [1]))
    linked.has_resident_columns = all(len(scan.columns) == len(SLOTS) for _, scan in scans)


def parse_addresses(probe: bytes) -> Integers:
    rows = np.frombuffer(probe, np.uint8).reshape(-1, ADDRESS_BYTES)
    return rows @ (256 ** np.arange(ADDRESS_BYTES))


def group_probes(views: Observation, scheme: Scheme) -> dict[tuple[bytes, int], list[bytes]]:
    """Groups the probes of one search by segment and position, but merges segments where the
    position shows the x-term. Format 7 shuffles the probes of each segment.
    """
    nonempty_views = (view for view in views.values() if view.scans[0].compute_survivors())
    is_ordered = not scheme.is_padded or all(len(view.probes) == 1 for view in nonempty_views)
    groups = defaultdict(list)
    for segment, view in views.items():
        open_slots = [slot for slot, item in enumerate(view.scans[0].columns) if item.bits is None]
        if scheme.is_padded or len(view.probes) == len(SLOTS):
            open_slots = list(range(len(view.probes)))
        if len(open_slots) == len(view.probes):
            for position, probe in zip(open_slots, view.probes, strict=True):
                groups[b"" if is_ordered else segment, position].append(probe)
    return groups


def link_probes(searches: list[Search], scheme: Scheme) -> list[dict[int, list[bytes]]]:
    """Returns the probes of each search by class. The probes of a class have one keyword."""
    groups = [
        (index, segment, position, probes)
        for index, search in enumerate(searches)
        for (segment, position), probes in group_probes(search.views, scheme).items()
    ]
    classes: list[dict[int, list[bytes]]] = [defaultdict(list) for _ in searches]
    if not groups:
        return classes
    addresses = [parse_addresses(b"".join(probes)) for *_, probes in groups]
    owners = np.arange(len(groups)).repeat(list(map(len, addresses)))
    _, first_uses, numbers = np.unique(np.hstack(addresses), return_index=True, return_inverse=True)
    edges = (np.ones(len(owners), bool), (owners, owners[first_uses][numbers]))
    graph = csr_array(edges, shape=(len(groups), len(groups)))
    components = list(zip(connected_components(graph)[1].tolist(), groups, strict=True))
    labels = cluster_identifiers(
        Occurrence(component, *group[:3]) for component, group in components
    )
    for component, (index, _, _, probes) in components:
        classes[index][labels[component]] += probes
    return classes


def select_slots(items: dict[int, list[Item]]) -> list[int]:
    """Returns the two keys with the most items, padded with `NONE`."""
    return [*sorted(items, key=lambda key: -len(items[key])), NONE, NONE][: len(SLOTS)]


def link_columns(searches: list[Search]) -> list[dict[int, list[tuple[bytes, Column]]]]:
    """Returns the columns of each search with their segments, by x-term."""
    occurrences = [
        (index, segment, slot, column)
        for index, search in enumerate(searches)
        for segment, view in search.views.items()
        for slot, column in enumerate(view.scans[0].columns)
    ]
    labels = cluster_identifiers(Occurrence(item[3].token, *item[:3]) for item in occurrences)
    columns: list[dict[int, list[tuple[bytes, Column]]]] = [defaultdict(list) for _ in searches]
    for index, segment, _, column in occurrences:
        columns[index][labels[column.token]].append((segment, column))
    return columns


def link_pairs(linked: LinkedView, scheme: Scheme) -> None:
    """Matches each search's columns to its probes. A pair's `x_node` is then its class."""
    probes_by_search, columns_by_search = (
        link_probes(linked.searches, scheme),
        link_columns(linked.searches),
    )
    searches = list(zip(linked.searches, columns_by_search, probes_by_search, strict=True))
    votes = Counter(
        (column, label)
        for _, columns, probes in searches
        for column in select_slots(columns)
        for label in set(select_slots(probes))
        if NONE not in (column, label)
    )
    numbers: dict[tuple[int, int, int], int] = {}
    for search, columns, probes in searches:
        slots, labels = select_slots(columns), select_slots(probes)
        open_counts = [sum(item.bits is None for _, item in columns[slot]) for slot in slots]
        scores = np.array([[votes[slot, label] for label in labels] for slot in slots], float)
        scores += np.outer(open_counts, [len(probes[label]) for label in labels])
        if np.trace(scores) < np.trace(scores[::-1]):
            labels.reverse()
        nonempty_count = sum(
            view.scans[0].compute_survivors() > 0 for view in search.views.values()
        )
        for slot, label, open_count in zip(slots, labels, open_counts, strict=True):
            search.pairs.append(numbers.setdefault((search.s_node, slot, label), len(numbers)))
            if search.pairs[-1] == len(linked.pairs):
                linked.pairs.append(Pair(search.s_node, label, max(slot, label) != NONE))
            pair = linked.pairs[search.pairs[-1]]
            pair.search_count += 1
            pair.scan_count += nonempty_count if scheme.is_padded else len(search.views)
            pair.probe_count += len(probes[label]) if scheme.is_padded else open_count
            if probes[label]:
                pair.addresses.append(parse_addresses(b"".join(probes[label])))
            for segment, column in columns[slot]:
                if column.bits is not None:
                    pair.columns[segment] = search.views[segment].scans[0].length, column.bits


def link_classes_to_lists(linked: LinkedView) -> None:
    """Replaces each pair's class by a node, which is a list if their searches agree."""
    classes = [
        ~index if pair.x_node == NONE else pair.x_node for index, pair in enumerate(linked.pairs)
    ]
    evidence = defaultdict(list)
    for search in linked.searches:
        for own, other in [search.pairs, search.pairs[::-1]] if search.x_lists else []:
            if linked.pairs[own].is_visible:
                evidence[classes[own]].append((search.x_lists, classes[other]))
    list_counts = Counter(node for search in linked.searches for node in search.x_lists)
    nodes: dict[int, int] = {}
    for label, searches in sorted(evidence.items(), key=lambda item: (item[0] < 0, -len(item[1]))):
        votes = Counter(node for lists, other in searches for node in lists - {nodes.get(other)})
        (node, count), (_, second_count) = [*votes.most_common(2), (NONE, 0), (NONE, 0)][:2]
        is_named = all(len(lists) == len(SLOTS) for lists, _ in searches)
        is_exclusive = label >= 0 and count > list_counts[node] / 3
        if count > max(second_count, len(searches) / 2) and (is_named or is_exclusive):
            nodes[label] = node
    sizes = Counter(classes)
    for pair, label in zip(linked.pairs, classes, strict=True):
        if label not in nodes and sizes[label] > 1:
            nodes[label] = len(linked.nodes)
            linked.nodes.append(Node())
        pair.x_node = nodes.get(label, NONE)


def link_searches(observations: list[Observation], scheme: Scheme) -> LinkedView:
    linked = link_lists(observations)
    if scheme.is_padded:
        order_columns(linked)
    link_pairs(linked, scheme)
    link_classes_to_lists(linked)
    return linked
