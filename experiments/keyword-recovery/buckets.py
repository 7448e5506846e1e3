"""Groups probes by x-term when each names only a bucket, which several pairs share.

A *slot* is one of the two x-terms of a distinct search, at index `2 * search + column`. A *group*
has the slots of one s-term and x-term, which common survivors show almost exactly. A *class* has
the groups of one x-term, for which common buckets are only noisy evidence.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components
from workload import KEYWORD_COUNT, Floats, Integers

SWEEP_COUNT = 20
# Two candidates for one x-term are the same document this much more often than two uniform ones.
COLLISION_FACTOR = 2.0
# The Dirichlet prior of a class's size.
SIZE_PRIOR = 0.3
MIN_CLASS_PROBABILITY = 0.6


class ProbedScan(NamedTuple):
    """A scan with survivors, and the bucket indexes of each of its 0 to 2 probes."""

    search: int
    segment: int
    survivors: Integers
    probes: list[Integers]


@dataclass
class Entries:
    """The concatenation of some arrays of positions or buckets."""

    # For each entry: the index of its array, its search, and a number for its segment and value.
    owners: Integers
    searches: Integers
    keys: Integers

    def list_slots(self) -> Integers:
        """Returns the two slots of each entry's search."""
        return np.column_stack([2 * self.searches, 2 * self.searches + 1])

    def build_incidence(self, labels: Integers) -> "csr_array[np.float32]":
        """Returns a row for each slot. Only slots with equal `labels` have columns in common."""
        rows = self.list_slots().ravel()
        columns = np.unique(labels[rows] << 32 | self.keys.repeat(2), return_inverse=True)[1]
        shape = len(labels), columns.max() + 1
        return csr_array((np.ones(len(rows), np.float32), (rows, columns)), shape=shape)

    def count_repeats(self, labels: Integers) -> Floats:
        """Returns, by array and slot, the entries that another slot with the same label has."""
        keys = labels[self.list_slots()] << 32 | self.keys[:, None]
        _, numbers, counts = np.unique(keys, return_inverse=True, return_counts=True)
        return np.array([np.bincount(self.owners, row) for row in counts[numbers].T > 1], float).T


def concatenate_entries(arrays: list[tuple[ProbedScan, Integers]]) -> Entries:
    owners = np.arange(len(arrays)).repeat([len(values) for _, values in arrays])
    searches, segments = np.array([scan[:2] for scan, _ in arrays])[owners].T
    keys = segments << 32 | np.concatenate([values for _, values in arrays])
    return Entries(owners, searches, np.unique(keys, return_inverse=True)[1])


def group_slots(columns: Integers, survivors: Entries, buckets: Entries) -> Integers:
    """Joins the slots of one column whose common survivors were probed in the same buckets."""
    expected, common = (
        (incidence := entries.build_incidence(columns)) @ incidence.T
        for entries in (survivors, buckets)
    )
    edges = (common - 0.4 * expected > 1).astype(np.int8)
    return connected_components(edges, directed=False)[1].astype(np.int64)


class ClassSampler:
    """A collapsed Gibbs sampler for a mixture of x-terms.

    In each segment, an x-term is resident or has a Dirichlet distribution over the buckets.
    """

    def __init__(
        self,
        incidence: "csr_array[np.float32]",
        statistics: Floats,
        bucket_count: float,
        document_count: float,
    ) -> None:
        """`incidence` has the probability that a group probed a bucket. `statistics` has, by
        group, its buckets in each segment, whether it was probed there, and whether it was not.
        """
        self.rows = [
            (incidence.indices[start:end], incidence.data[start:end])
            for start, end in zip(incidence.indptr, incidence.indptr[1:], strict=False)
        ]
        self.statistics = statistics
        self.concentration = document_count / COLLISION_FACTOR
        self.hit_ratio = bucket_count / self.concentration
        self.counts, self.bucket_scores = np.zeros(
            (2, incidence.shape[1], KEYWORD_COUNT), np.float32
        )
        self.totals, self.coefficients = np.zeros(
            (2, KEYWORD_COUNT, *statistics.shape[1:]), np.float32
        )
        self.sizes = np.zeros(KEYWORD_COUNT)
        # The likelihood of a group's residency in a new class. Many x-terms are never resident.
        shares = np.minimum(np.linspace(0.03, 1.4, 30), 0.995)
        terms = statistics[:, 1:].sum(axis=2) @ np.log([shares, 1 - shares])
        self.new_class_scores = np.log(np.exp(terms).mean(axis=1))

    def update_class(self, label: int, group: int, sign: int) -> None:
        buckets, weights = self.rows[group]
        self.counts[buckets, label] = counts = self.counts[buckets, label] + sign * weights
        self.bucket_scores[buckets, label] = np.log1p(counts * self.hit_ratio)
        self.sizes[label] += sign
        totals = self.totals[label]
        totals += sign * self.statistics[group]
        self.coefficients[label, 0] = -np.log1p(totals[0] / self.concentration)
        residency = totals[1:] + 0.02 * totals[1:].mean(axis=1, keepdims=True) + 0.005
        self.coefficients[label, 1:] = np.log(residency / residency.sum(axis=0))

    def score_classes(self, group: int) -> Floats:
        buckets, weights = self.rows[group]
        scores = weights @ self.bucket_scores[buckets]
        scores += self.coefficients.reshape(KEYWORD_COUNT, -1) @ self.statistics[group].ravel()
        scores[self.sizes == 0] = self.new_class_scores[group]
        return np.asarray(scores + np.log(self.sizes + SIZE_PRIOR))

    def sample_labels(self) -> Integers:
        """Returns the class of each group. An uncertain group gets one of its own."""
        rng = np.random.default_rng(0)
        sizes = self.statistics[:, 0].sum(axis=1)
        labels: dict[int, int] = {}
        result = KEYWORD_COUNT + np.arange(len(sizes))
        for temperature in np.minimum(np.linspace(4, 0, SWEEP_COUNT), 1):
            for group in np.argsort(-sizes)[: np.count_nonzero(sizes)].tolist():
                if group in labels:
                    self.update_class(labels[group], group, -1)
                scores = self.score_classes(group)
                noise = np.log(rng.standard_exponential(KEYWORD_COUNT))
                label = labels[group] = int(np.argmax(scores - temperature * noise))
                self.update_class(label, group, 1)
                if not temperature:
                    probability = 1 / np.exp(scores - scores[label]).sum()
                    result[group] = label if probability > MIN_CLASS_PROBABILITY else result[group]
        return result


def compute_preferences(scores: Floats, scans: Integers) -> Floats:
    """Returns how much better each probe fits slot 1 than slot 0, if its scan's other one swaps."""
    differences = scores[:, 1] - scores[:, 0]
    return np.asarray(2 * differences - np.bincount(scans, differences)[scans])


def classify_probes(
    scans: list[ProbedScan], columns: Integers, document_count: float
) -> tuple[Integers, Integers]:
    """Returns the slot of each probe of `scans`, and the class of each slot.

    `columns` labels each slot's s-term and column. `document_count` is that of one segment.
    """
    probes = [(scan, probe) for scan in scans for probe in scan.probes]
    buckets = concatenate_entries(probes)
    probe_counts = np.array([len(scan.probes) for scan in scans])
    owners = np.arange(len(scans)).repeat(probe_counts)
    searches, segments = np.array([scan[:2] for scan in scans]).T
    probed = concatenate_entries([(scan, scan.survivors) for scan in scans if scan.probes])
    groups = group_slots(columns, probed, buckets)

    # A survivor that another search of the column had too must repeat its bucket.
    hits = buckets.count_repeats(groups)
    repeats = concatenate_entries([(scan, scan.survivors) for scan in scans]).count_repeats(columns)
    preferences = compute_preferences(3 * hits - np.maximum(repeats[owners] - hits, 0), owners)
    # The single probes of a search are mostly for the same x-term.
    is_single = probe_counts[owners] == 1
    totals = np.bincount(searches[owners], preferences * is_single)[searches[owners]]
    preferences = np.where(is_single & ~hits.any(axis=1), totals - 0.5, preferences)

    shares = (1 + np.outer(np.sign(preferences), [-1, 1])) / 2
    scan_groups = groups.reshape(-1, 2)[searches]
    cells = scan_groups[owners][buckets.owners] << 32 | buckets.keys[:, None]
    cells, first_uses, numbers = np.unique(cells, return_index=True, return_inverse=True)
    weights = np.zeros(len(cells), np.float32)
    np.maximum.at(weights, numbers.ravel(), shares[buckets.owners].ravel().astype(np.float32))
    incidence = csr_array((weights, np.divmod(cells, 1 << 32)))
    incidence.eliminate_zeros()
    sizes, probe_totals, scan_totals = np.zeros((3, incidence.shape[0], segments.max() + 1))
    np.add.at(sizes, (cells >> 32, segments[owners][buckets.owners][first_uses // 2]), weights)
    np.add.at(probe_totals, (scan_groups[owners], segments[owners, None]), shares)
    is_listed = scan_groups.max(axis=1) < len(sizes)
    np.add.at(scan_totals, (scan_groups[is_listed], segments[is_listed, None]), 1)
    residency = np.array([probe_totals, scan_totals - probe_totals]) / np.maximum(scan_totals, 1)
    statistics = np.stack([sizes, *residency], axis=1, dtype=np.float32)
    bucket_count = 2 * float(np.concatenate([probe for _, probe in probes]).mean())
    labels = ClassSampler(incidence, statistics, bucket_count, document_count).sample_labels()
    classes = np.append(labels, KEYWORD_COUNT + np.arange(len(labels), len(groups)))[groups]

    tie_breaks = compute_preferences(buckets.count_repeats(classes), owners)
    tie_breaks += (np.diff(owners, prepend=-1) == 0) - 0.5
    return 2 * searches[owners] + (np.where(preferences, preferences, tie_breaks) > 0), classes
