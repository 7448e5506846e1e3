"""The likelihood of each observation about a node or a pair, by keyword."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from knowledge import Knowledge
from linking import NONE, LinkedView, Pair
from scipy.ndimage import uniform_filter1d
from scipy.special import expit, log_softmax, ndtr, ndtri, softmax
from transcript import Scheme
from workload import Floats

PADDING_FACTORS = 2 ** np.linspace(0.04, 0.96, 12)
# The grid of square roots of densities.
ROOTS = np.linspace(0, 1, 65)
# The inner edges of the bins of the share of segments in which a keyword is below a threshold.
SHARE_EDGES = np.array([0.03, 0.25, 0.5, 0.75, 0.97])
# The shape of the gamma distribution of a pair's true rate around its expected one.
RATE_SHAPE = 12


def score_deviation(deviation: Floats, variance: Floats | float) -> Floats:
    """Returns the log-density of Student's t with 7 degrees of freedom."""
    return np.asarray(-4 * np.log1p(deviation**2 / (7 * variance)) - np.log(variance) / 2)


def score_frequency(observed: Floats, expected: Floats, dispersion: float = 0.005) -> Floats:
    """Scores counts by node against counts by keyword. A Poisson root has the variance 1/4."""
    deviation = np.sqrt(observed[:, None] + 0.375) - np.sqrt(expected + 0.375)
    return score_deviation(deviation, 0.25 + dispersion * expected)


def compute_share_probabilities(
    linked: LinkedView, knowledge: Knowledge, thresholds: Floats | float
) -> Floats:
    """Returns, for each bin of `SHARE_EDGES`, the probability by threshold and keyword."""
    margins = np.sqrt(thresholds) - np.sqrt(knowledge.counts)
    offsets = ndtri(SHARE_EDGES) * np.sqrt(knowledge.scheme.segment_count - 1) / 2
    # A common set of resident keywords has the sampling error of the one segment that chose it.
    slope, offsets = (0.7, 0 * offsets) if linked.has_common_residency else (1.2, offsets)
    below = np.array([expit(slope * (offset - margins)) for offset in offsets])
    return np.array(np.diff(below, axis=0, prepend=0, append=1) + 1e-3, np.float32)


def estimate_counts(linked: LinkedView, scheme: Scheme) -> tuple[Floats, Floats]:
    """Returns the possible true counts of each list, and their log-probabilities."""
    rows = [list(node.list_lengths.values()) for node in linked.nodes if node.list_lengths]
    means, variances, sizes = np.array([[np.mean(row), np.var(row), len(row)] for row in rows]).T[
        :, :, None
    ]
    if not scheme.is_padded:
        return means * scheme.segment_count, np.zeros_like(means)
    # Rounding adds a mean of 3.5 postings, with a variance of 5.3.
    means = np.maximum(means - 3.5, 1)
    counts = means / PADDING_FACTORS
    # True lengths are Poisson counts, so their variance over their mean shows the padding factor.
    expected = PADDING_FACTORS * means + 5.3
    priors = -((sizes - 1) * np.log(expected) + sizes * variances / expected) / 2
    priors *= sizes == scheme.segment_count
    shares = sizes / scheme.segment_count
    if scheme.segment_format >= 9:
        # All segments have the same resident keywords, so one without a scan lacks the keyword.
        counts *= shares
    else:
        # The segments in which a keyword is resident have its longer lists.
        counts += np.sqrt(counts) * np.exp(-(ndtri(shares) ** 2) / 2) / np.sqrt(2 * np.pi) / shares
    # Each search shows that its s-term is rarer than its x-terms, which undoes much of the padding.
    edges = np.array([(pair.s_node, pair.x_node) for pair in linked.pairs])
    rarer, commoner = edges[(edges[:, 1] != NONE) & (edges[:, 1] < len(rows))].T
    orders = expit(np.log(counts[commoner, None] / counts[rarer, :, None]) / 0.03) + 0.03
    scores = priors
    for _ in range(20):
        beliefs, updated = softmax(scores, axis=1), priors.copy()
        np.add.at(updated, rarer, np.log(np.einsum("erc,ec->er", orders, beliefs[commoner])))
        np.add.at(updated, commoner, np.log(np.einsum("erc,er->ec", orders, beliefs[rarer])))
        scores = (scores + updated) / 2
    return counts * scheme.segment_count, log_softmax(scores, axis=1)


def score_nodes(linked: LinkedView, knowledge: Knowledge) -> Floats:
    """Scores how often each node was searched, and the length of its list."""
    s_counts, x_counts = np.zeros((2, len(linked.nodes) + 1))
    for pair in linked.pairs:
        s_counts[pair.s_node] += pair.search_count / 2
        x_counts[pair.x_node] += pair.search_count
    s_rates, x_rates = knowledge.rates.sum(axis=1) / 2, knowledge.rates.sum(axis=0)
    counts, weights = estimate_counts(linked, knowledge.scheme)
    scores = np.zeros((len(linked.nodes), len(s_rates)))
    observed, expected = s_counts[: len(counts)], s_rates
    order = knowledge.counts.argsort()
    s_shares = uniform_filter1d((s_rates / (s_rates + x_rates))[order], 25, mode="nearest")
    if knowledge.scheme.is_padded:
        # Every x-term with a list is probed, so its class has nearly all of its searches.
        residency = compute_share_probabilities(
            linked, knowledge, knowledge.get_resident_threshold()
        )
        scores += score_frequency(x_counts[:-1], x_rates, 0.02) + np.log(residency[1:].sum(axis=0))
        observed = observed + x_counts[: len(counts)]
    alternatives = []
    for count, weight in zip(counts.T[:, :, None], weights.T[:, :, None], strict=True):
        if knowledge.scheme.is_padded:
            # Without its class, a list has only the searches in which its count was the lowest.
            shares = np.interp(count, knowledge.counts[order], s_shares)
            expected = (s_rates + x_rates) * np.where(x_counts[: len(counts), None], 1, shares)
        deviation = np.sqrt(count) - np.sqrt(knowledge.counts)
        alternatives.append(
            weight
            + score_deviation(deviation, knowledge.root_count_variances)
            # A keyword that is commoner than expected is also searched more often.
            + score_frequency(observed, expected * (count / knowledge.counts) ** 0.7)
        )
    scores[: len(counts)] = np.logaddexp.reduce(alternatives)
    if linked.has_common_residency:
        scores[: len(counts)] += np.log(residency[1:].sum(axis=0))
    return scores


def fit_probe_thresholds(linked: LinkedView, knowledge: Knowledge) -> Floats:
    """Returns, by s-term, the count below which an x-term is probed."""
    counts = knowledge.counts
    if knowledge.scheme.is_padded:
        return np.full((len(counts), 1), knowledge.get_resident_threshold())
    # The 256 commonest words have a pair list, as does a pair whose counts have a large product.
    pairs = linked.pairs
    observed = sum(pair.probe_counts.total() for pair in pairs) / sum(
        pair.scan_counts.total() for pair in pairs
    )
    deviation = np.sqrt(knowledge.scheme.segment_count) / 2

    def compute_error(thresholds: Floats) -> float:
        shares = ndtr((np.sqrt(thresholds) - np.sqrt(counts)) / deviation)
        return abs(float(np.average(shares, weights=knowledge.rates)) - observed)

    products = np.geomspace(1e5, 1e7, 70)[:, None, None]
    return np.array(
        min(np.minimum(products / counts[:, None], knowledge.ranked_counts[255]), key=compute_error)
    )


def sample_collisions(linked: LinkedView, knowledge: Knowledge) -> Floats:
    """Returns samples of the share of a column's bits that other keywords set."""
    first_rank = 0 if linked.has_resident_columns else knowledge.scheme.resident_keyword_count
    absences = np.log1p(-knowledge.ranked_densities[first_rank:])
    columns = np.random.default_rng(0).integers(linked.column_count, size=(64, len(absences)))
    return np.asarray(-np.expm1(np.hstack([np.bincount(row, absences) for row in columns])))


def compute_density_likelihoods(linked: LinkedView, knowledge: Knowledge) -> Floats:
    """Returns the likelihood of each of `ROOTS` for a column, by s-term and x-term."""
    densities, lengths = knowledge.densities, knowledge.counts[:, None, None]
    kernels = np.exp(score_deviation(ROOTS[:, None] - ROOTS, 0.45 / lengths + 0.004 * ROOTS**2))
    if knowledge.scheme.is_padded:
        true_share = (1 / PADDING_FACTORS).mean()
        densities = true_share * densities + (1 - true_share) * knowledge.padding_densities
        unions = 1 - np.outer(1 - ROOTS**2, 1 - sample_collisions(linked, knowledge))
        bins = np.rint(np.sqrt(unions) / ROOTS[1]).astype(int)
        kernels = kernels @ np.array([np.bincount(row, None, len(ROOTS)) for row in bins]).T
    bins = np.rint(np.sqrt(densities) / ROOTS[1]).astype(int)
    kernels = np.array(kernels / kernels.max() + 1e-7, np.float32).swapaxes(0, 1)
    return np.array([np.take_along_axis(kernel, bins, axis=1) for kernel in kernels])


def quantize_pair(pair: Pair, scheme: Scheme) -> tuple[int, int, int]:
    """Returns the bins of its search count, of its share of probes and of its density."""
    count = round(1.25 ** round(np.log(pair.search_count) / np.log(1.25))) * pair.is_visible
    share = (
        int(np.digitize(pair.probe_counts.total() / pair.scan_counts.total(), SHARE_EDGES))
        if pair.scan_counts
        else NONE
    )
    if scheme.is_padded and pair.x_node != NONE:
        # The share is then the same for all pairs of the node, and no further evidence.
        share = len(SHARE_EDGES) + 1
    length = sum(length for length, _ in pair.columns.values())
    bit_count = sum(bits.bit_count() for _, bits in pair.columns.values())
    return (
        count,
        share,
        round((bit_count / length) ** 0.5 / ROOTS[1]) if length else NONE,
    )


class PairModel:
    def __init__(self, linked: LinkedView, knowledge: Knowledge) -> None:
        self.rates = knowledge.rates
        if knowledge.scheme.is_padded:
            # `estimate_counts` has used the order of the terms if it knew the x-terms' lists.
            self.rates = self.rates + self.rates.T * (0.03 if linked.has_common_residency else 1)
        self.shares = compute_share_probabilities(
            linked, knowledge, fit_probe_thresholds(linked, knowledge)
        )
        self.shares = np.vstack([self.shares, self.shares[1:].sum(axis=0, keepdims=True)])
        self.densities = compute_density_likelihoods(linked, knowledge)
        self.log_absences = -RATE_SHAPE * np.log1p(self.rates / RATE_SHAPE)
        # The probability that a pair is searched at all.
        self.presences = -np.expm1(self.log_absences)
        self.groups: dict[int, dict[tuple[int, int], list[int]]] = defaultdict(dict)
        for index, pair in enumerate(linked.pairs):
            count, share, density = quantize_pair(pair, knowledge.scheme)
            self.groups[count].setdefault((share, density), []).append(index)

    def list_likelihoods(self) -> Iterator[tuple[list[int], Floats]]:
        """Yields pairs with equal observations, and their likelihood by s-term and x-term."""
        for count, groups in self.groups.items():
            scores = self.log_absences + count * np.log(self.rates / (self.rates + RATE_SHAPE))
            base = np.exp(np.maximum(scores - scores.max(), -25)) if count else self.rates
            for (share, density), indexes in groups.items():
                likelihoods = base if share == NONE else base * self.shares[share]
                yield (
                    indexes,
                    likelihoods if density == NONE else likelihoods * self.densities[density],
                )
