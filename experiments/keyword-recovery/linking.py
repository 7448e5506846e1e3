"""Links the searches of a transcript through repeated tokens and addresses, across segments.

A *node* stands for one unknown keyword. It is a scanned list, or the x-terms whose probes share
addresses, or both. A *pair* is an s-term with one x-term, however often it was searched.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple, TypeVar

import numpy as np
from buckets import ProbedScan, classify_probes
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components
from transcript import Column, Observation, Scheme
from workload import TERM_COUNT, Floats, Integers

NONE = -1
SLOTS = (0, 1)
# A class is joined to a list that is its x-term with at least this probability.
MIN_MATCH_PROBABILITY = 0.7
# The prior weight, in searches, of the x-terms that were never scanned.
UNSCANNED_WEIGHT = 30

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
    # By segment: the scans that could have needed a probe of the x-term, and those that did.
    scan_counts: Counter[bytes] = field(default_factory=Counter)
    probe_counts: Counter[bytes] = field(default_factory=Counter)
    # By segment: the length of the list and the bits of the column.
    columns: dict[bytes, tuple[int, int]] = field(default_factory=dict)
    addresses: list[Integers] = field(default_factory=list)


@dataclass
class Slot:
    """One x-term of one search."""

    column_label: int
    columns: list[tuple[bytes, Column]]
    class_label: int = NONE
    scanned_segments: list[bytes] = field(default_factory=list)
    # By segment.
    probes: dict[bytes, Integers] = field(default_factory=dict)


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
    # Whether nearly all keywords are resident in all segments or in none.
    has_common_residency: bool = False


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


def select_slots(items: dict[int, list[Item]]) -> list[int]:
    """Returns the two keys with the most items, padded with `NONE`."""
    return [*sorted(items, key=lambda key: -len(items[key])), NONE, NONE][: len(SLOTS)]


def link_columns(searches: list[Search]) -> list[list[Slot]]:
    """Returns the two x-terms of each search, with their columns."""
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
    return [[Slot(label, row[label]) for label in select_slots(row)] for row in columns]


def link_addresses(searches: list[Search], slots: list[list[Slot]]) -> None:
    """Format 6 probes each x-term without a pair list, in order, at addresses that are unique."""
    for search, row in zip(searches, slots, strict=True):
        for slot in row:
            slot.scanned_segments = list(search.views)
            for segment, column in slot.columns:
                view = search.views[segment]
                open_columns = [item for item in view.scans[0].columns if item.bits is None]
                if column.bits is None:
                    is_probed = len(open_columns) == len(view.probes)
                    index = open_columns.index(column)
                    slot.probes[segment] = view.probes[index] if is_probed else np.arange(0)
    probed = [slot for row in slots for slot in row if any(map(len, slot.probes.values()))]
    addresses = [np.concatenate(list(slot.probes.values())) for slot in probed]
    owners = np.arange(len(probed)).repeat(list(map(len, addresses)))
    _, first_uses, numbers = np.unique(np.hstack(addresses), return_index=True, return_inverse=True)
    edges = (np.ones(len(owners), bool), (owners, owners[first_uses][numbers]))
    labels = connected_components(csr_array(edges, shape=(len(probed), len(probed))))[1]
    for slot, label in zip(probed, labels.tolist(), strict=True):
        slot.class_label = label


def link_buckets(searches: list[Search], slots: list[list[Slot]], scheme: Scheme) -> None:
    """Format 7 shuffles the probes of each segment, and names only their buckets."""
    distinct: dict[Hashable, list[Slot]] = {}
    segments = sorted({segment for search in searches for segment in search.views})
    scans = []
    for index, search in enumerate(searches):
        checksum = sum(int(probe.sum()) for view in search.views.values() for probe in view.probes)
        key = checksum, frozenset(slot.column_label for slot in slots[index])
        for segment, view in search.views.items() if key not in distinct else []:
            if bits := view.scans[0].compute_survivors():
                survivors = np.array([bit for bit in range(bits.bit_length()) if bits >> bit & 1])
                number = segments.index(segment)
                scans.append(ProbedScan(len(distinct), number, survivors, view.probes))
        slots[index] = distinct.setdefault(key, slots[index])
    flat = [slot for row in distinct.values() for slot in row]
    for scan, column in itertools.product(scans, SLOTS):
        flat[2 * scan.search + column].scanned_segments.append(segments[scan.segment])
    if probes := [(scan.segment, probe) for scan in scans for probe in scan.probes]:
        columns = np.array([slot.column_label for slot in flat])
        owners, labels = classify_probes(scans, columns, scheme.document_count / len(segments))
        for owner, (number, probe) in zip(owners.tolist(), probes, strict=True):
            flat[owner].probes[segments[number]] = number << 32 | probe
            flat[owner].class_label = int(labels[owner])


def link_pairs(linked: LinkedView, slots: list[list[Slot]]) -> None:
    """Merges the equal slots of all searches. A pair's `x_node` is then its class."""
    numbers: dict[tuple[int, int, int], int] = {}
    for search, row in zip(linked.searches, slots, strict=True):
        for slot in row:
            key = search.s_node, slot.column_label, slot.class_label
            search.pairs.append(numbers.setdefault(key, len(numbers)))
            if search.pairs[-1] == len(linked.pairs):
                linked.pairs.append(Pair(search.s_node, slot.class_label, max(key[1:]) != NONE))
            pair = linked.pairs[search.pairs[-1]]
            pair.search_count += 1
            pair.scan_counts.update(slot.scanned_segments)
            pair.probe_counts.update(slot.probes.keys())
            if slot.class_label != NONE:
                pair.addresses.append(np.concatenate(list(slot.probes.values())))
            for segment, column in slot.columns:
                if column.bits is not None:
                    pair.columns[segment] = search.views[segment].scans[0].length, column.bits


def match_residency(linked: LinkedView) -> dict[int, int]:
    """Returns, by class, the one list that is scanned in just the segments that probe the class."""
    segments = sorted({segment for node in linked.nodes for segment in node.list_lengths})
    has_list = np.array([[key in node.list_lengths for key in segments] for node in linked.nodes])
    priors = np.bincount([search.s_node for search in linked.searches], None, len(has_list)) + 1.0
    counts: dict[int, Floats] = defaultdict(lambda: np.zeros((2, len(segments))))
    for pair in linked.pairs:
        if pair.x_node != NONE:
            rows = pair.probe_counts, pair.scan_counts - pair.probe_counts
            counts[pair.x_node] += [[key in row for key in segments] for row in rows]
    nodes = {}
    for label, (probed, resident) in counts.items():
        log_odds = np.clip(4 * (probed - resident), -7, 7)
        weights = priors * np.exp(has_list @ log_odds - np.maximum(log_odds, 0).sum())
        pattern_count = math.comb(np.count_nonzero(log_odds), np.count_nonzero(log_odds > 0))
        if weights.max() > MIN_MATCH_PROBABILITY * (
            weights.sum() + UNSCANNED_WEIGHT / pattern_count
        ):
            nodes[label] = int(weights.argmax())
    return nodes


def link_classes_to_lists(linked: LinkedView, scheme: Scheme) -> None:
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
    nodes = match_residency(linked) if scheme.is_padded else {}
    for label, searches in sorted(evidence.items(), key=lambda item: (item[0] < 0, -len(item[1]))):
        votes = Counter(node for lists, other in searches for node in lists - {nodes.get(other)})
        (node, count), (_, second_count) = [*votes.most_common(2), (NONE, 0), (NONE, 0)][:2]
        is_named = all(len(lists) == len(SLOTS) for lists, _ in searches)
        is_exclusive = label >= 0 and count > list_counts[node] / 3
        if count > max(second_count, len(searches) / 2) and (is_named or is_exclusive):
            nodes.setdefault(label, node)
    sizes = Counter(classes)
    for pair, label in zip(linked.pairs, classes, strict=True):
        if label not in nodes and sizes[label] > 1:
            nodes[label] = len(linked.nodes)
            linked.nodes.append(Node())
        pair.x_node = nodes.get(label, NONE)


def link_searches(observations: list[Observation], scheme: Scheme) -> LinkedView:
    linked = link_lists(observations)
    if not linked.searches:
        return linked
    if scheme.is_padded:
        order_columns(linked)
        mixed_share = np.mean([bool(search.x_lists) for search in linked.searches])
        linked.has_common_residency = bool(mixed_share < 0.1)
    slots = link_columns(linked.searches)
    if scheme.is_padded:
        link_buckets(linked.searches, slots, scheme)
    else:
        link_addresses(linked.searches, slots)
    link_pairs(linked, slots)
    link_classes_to_lists(linked, scheme)
    return linked
