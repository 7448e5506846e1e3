"""Evidence that concerns two unknown keywords at once: the documents that they share."""

from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from knowledge import Knowledge
from linking import NONE, LinkedView, Pair
from scipy.sparse import csr_array
from workload import Floats


@dataclass
class Correlations:
    """Centered observations and their precisions for each two variables."""

    observed: Floats
    precisions: Floats

    def score_keywords(self, expected: Floats) -> Floats:
        """`expected` has the correlation of each variable, under its belief, with each keyword."""
        return (self.precisions * self.observed) @ expected - self.precisions @ expected**2 / 2


def remove_diagonal(matrix: Floats) -> Floats:
    return np.array(matrix - np.diag(matrix.diagonal()), np.float32)


def compute_keyword_lifts(knowledge: Knowledge) -> Floats:
    """Returns the centered square root of each two keywords' overlap over its expectation."""
    joint = remove_diagonal(knowledge.passages.T @ knowledge.passages)
    expected = np.outer(joint.sum(axis=0) + 1, joint.sum(axis=0) + 1) / joint.sum()
    lifts = (np.sqrt((joint + 0.375) / (expected + 0.375)) - 1) * expected / (expected + 6)
    return remove_diagonal(lifts - lifts.mean())


def observe_overlaps(linked: LinkedView, knowledge: Knowledge) -> Correlations:
    """Estimates the same lifts for the lists, from the addresses that their probes share."""
    scheme = knowledge.scheme
    lists = [list(node.list_lengths.values()) for node in linked.nodes if node.list_lengths]
    lengths = np.array([np.mean(row) for row in lists]) * scheme.segment_count
    pairs_by_node = defaultdict(list)
    for pair in linked.pairs:
        if pair.addresses and pair.x_node != NONE:
            pairs_by_node[pair.x_node].append(pair)
    limits = np.outer(lengths, lengths) / scheme.document_count
    joint, expected, coverage = np.zeros((3, len(lists), len(lists)))
    for pairs in pairs_by_node.values():
        sets = [np.unique(np.hstack(pair.addresses)) for pair in pairs]
        sizes, s_nodes = np.array(list(map(len, sets))), [pair.s_node for pair in pairs]
        columns = np.unique(np.hstack(sets), return_inverse=True)[1]
        incidence = csr_array(
            (np.ones(len(columns)), (np.arange(len(sets)).repeat(sizes), columns))
        )
        common = remove_diagonal((incidence @ incidence.T).toarray())
        products = remove_diagonal(np.outer(sizes, sizes) / scheme.document_count)
        cells = np.ix_(s_nodes, s_nodes)
        shares = np.minimum(products / limits[cells], 1)
        # A sample of two lists adds nothing to a probe of both in full.
        weights = 1 / (1.02 - shares)
        joint[cells] += weights * common
        expected[cells] += weights * products * (common.sum() + 1) / (products.sum() + 1)
        coverage[cells] += shares * (1 - coverage[cells])
    for _ in range(8):
        factors = np.sqrt((joint.sum(axis=1) + 1) / (expected.sum(axis=1) + 1))
        expected *= np.outer(factors, factors)
    sample_sizes = coverage * limits
    lifts = np.sqrt((joint / (expected + 1e-9) * sample_sizes + 0.375) / (sample_sizes + 0.375))
    precisions = sample_sizes / (0.45 + sample_sizes * (0.012 + 0.05 * (1 - coverage)))
    bins = np.digitize(sample_sizes, np.geomspace(0.1, 30, 12)).ravel()
    means = np.bincount(bins, (lifts * precisions).ravel()) / (
        np.bincount(bins, precisions.ravel()) + 1e-9
    )
    return Correlations(
        remove_diagonal(lifts - means[bins].reshape(lifts.shape)), remove_diagonal(precisions)
    )


def standardize_rows(matrix: Floats) -> Floats:
    centered = matrix - matrix.mean(axis=1, keepdims=True)
    return np.array(centered / (np.linalg.norm(centered, axis=1, keepdims=True) + 1e-9), np.float32)


def observe_columns(pairs: list[Pair], list_lengths: dict[bytes, int]) -> Correlations:
    """Returns the correlations between the columns of one list."""
    values, is_known = np.zeros((2, len(pairs), sum(list_lengths.values())), np.float32)
    for row, pair in enumerate(pairs):
        bits = known_bits = 0
        for segment, length in list_lengths.items():
            bits = bits << length | pair.columns.get(segment, (0, 0))[1]
            known_bits = known_bits << length | ((1 << length) - 1) * (segment in pair.columns)
        for matrix, number in [(values, bits), (is_known, known_bits)]:
            packed = np.frombuffer(number.to_bytes(matrix.shape[1] // 8 + 1, "little"), np.uint8)
            matrix[row] = np.unpackbits(packed, count=matrix.shape[1], bitorder="little")
    known_counts = is_known.sum(axis=1, keepdims=True)
    values = standardize_rows(values - is_known * values.sum(axis=1, keepdims=True) / known_counts)
    sample_sizes = is_known @ is_known.T + 1e-9
    observed = (
        values @ values.T * np.sqrt(known_counts * known_counts.T) / np.maximum(sample_sizes, 1)
    )
    precisions = remove_diagonal(1 / (1 / sample_sizes + 0.0007))
    observed -= (observed * precisions).sum() / (precisions.sum() + 3000)
    return Correlations(remove_diagonal(observed), precisions)
