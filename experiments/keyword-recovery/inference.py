"""Infers the s-terms and the x-terms jointly, by belief propagation between nodes and pairs."""

from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from correlations import (
    compute_keyword_lifts,
    observe_columns,
    observe_overlaps,
    remove_diagonal,
    standardize_rows,
)
from knowledge import Knowledge
from likelihoods import PairModel, compute_share_probabilities, score_frequency, score_nodes
from linking import NONE, LinkedView
from scipy.sparse import csr_array
from workload import KEYWORD_COUNT, TERM_COUNT, Floats, Integers

ITERATION_COUNT = 4


@dataclass
class Weights:
    """Corrections for evidence that the model wrongly treats as independent, tuned on seed 0."""

    # The weight of a pair's message to its s-term.
    pair: float
    # The number of pairs beyond which the evidence of a class grows only as its square root.
    class_size: float
    overlap: float
    # The share of two keywords' lift that their lists show despite the padding.
    lift: float


# By segment format.
WEIGHTS = {
    6: Weights(pair=0.35, class_size=100, overlap=0.6, lift=1),
    7: Weights(pair=0.35, class_size=0.2, overlap=4, lift=0.2),
    9: Weights(pair=0.1, class_size=0.2, overlap=4, lift=0.2),
}


def exponentiate_scores(scores: Floats) -> Floats:
    """A softmax of each row that avoids subnormal numbers, which are slow."""
    weights = np.exp(np.maximum(scores - scores.max(axis=1, keepdims=True), -30), dtype=np.float32)
    return np.asarray(weights / weights.sum(axis=1, keepdims=True))


def balance_scores(scores: Floats, weights: Floats | None = None) -> Floats:
    """Returns offsets by keyword, with which rows for distinct keywords share each about once."""
    beliefs, factors = exponentiate_scores(scores), np.ones(KEYWORD_COUNT, np.float32)
    for _ in range(10):
        row_factors = (1 if weights is None else weights) / (beliefs @ factors)
        factors /= np.maximum(row_factors @ beliefs * factors, 1)
    return np.log(factors)


def sum_rows(rows: Floats, targets: Integers, weights: Floats, target_count: int) -> Floats:
    cells = (np.maximum(targets, 0), np.arange(len(targets)))
    matrix = csr_array((weights.astype(np.float32), cells), shape=(target_count, len(targets)))
    return np.asarray(matrix @ rows)


def score_isolation(linked: LinkedView, probed_counts: Floats, document_count: int) -> Floats:
    """Scores that no other pair probed a pair's addresses, which is rare for a popular x-term."""
    sizes = np.array([max(map(len, pair.addresses), default=0) for pair in linked.pairs])
    link_probabilities = -np.expm1(
        -sizes * sizes.sum() / (np.count_nonzero(sizes) + 1) / document_count
    )
    return np.asarray(
        -3 * np.log1p(np.outer(link_probabilities, probed_counts) / 3, dtype=np.float32)
    )


class Estimator:
    def __init__(self, linked: LinkedView, knowledge: Knowledge) -> None:
        self.knowledge, self.model = knowledge, PairModel(linked, knowledge)
        scheme, pairs = knowledge.scheme, linked.pairs
        self.weights = WEIGHTS[scheme.segment_format]
        self.s_nodes = np.array([pair.s_node for pair in pairs])
        self.x_nodes = np.array([pair.x_node for pair in pairs])
        self.is_probed = np.array([bool(pair.addresses) for pair in pairs])
        term_counts = [1 if pair.is_visible else pair.search_count for pair in pairs]
        self.s_weights = self.weights.pair * np.sqrt(np.array(term_counts, np.float32))
        discounts = np.sqrt(
            1 + np.bincount(self.x_nodes + 1)[self.x_nodes + 1] / self.weights.class_size
        )
        self.x_weights = np.array((self.x_nodes != NONE) / discounts, np.float32)
        # Messages from each pair to its s-term and its x-term, and from its column to the pair.
        self.to_s, self.to_x, self.from_columns = np.zeros(
            (3, len(pairs), KEYWORD_COUNT), np.float32
        )

        residency = compute_share_probabilities(
            linked, knowledge, knowledge.get_resident_threshold()
        )
        presences = self.model.presences * (1.002 - residency[0][:, None])
        probed_counts = (presences * (1.002 - self.model.shares[0])).sum(axis=0)
        self.x_priors = np.log([presences.sum(axis=0) + 0.1, probed_counts + 0.1])
        self.isolation = score_isolation(linked, probed_counts, scheme.document_count)
        self.base = score_nodes(linked, knowledge)
        class_sizes = np.bincount(self.x_nodes + 1, self.is_probed, len(self.base) + 1)[1:].astype(
            float
        )
        if not scheme.is_padded:
            self.base[class_sizes > 1] += score_frequency(
                class_sizes[class_sizes > 1], probed_counts
            )
        self.scores = self.base.copy()
        self.is_class = class_sizes > 3

        lists = [node.list_lengths for node in linked.nodes if node.list_lengths]
        self.list_shares = np.array(list(map(len, lists)), np.float32) / scheme.segment_count
        self.overlaps = observe_overlaps(linked, knowledge)
        self.lifts = compute_keyword_lifts(knowledge) * self.weights.lift
        self.from_overlaps = np.zeros((len(lists), KEYWORD_COUNT))
        self.columns_by_list = defaultdict(list)
        for index, pair in enumerate(pairs):
            if pair.columns:
                self.columns_by_list[pair.s_node].append(index)
        # The correlations of format 7's columns are mostly those of other keywords.
        self.columns = [
            (indexes, observe_columns([pairs[index] for index in indexes], lists[node]))
            for node, indexes in self.columns_by_list.items()
            if not scheme.is_padded
        ]

    def update_nodes(self) -> None:
        scores = self.base + sum_rows(self.to_s, self.s_nodes, self.s_weights, len(self.base))
        scores += sum_rows(self.to_x, self.x_nodes, self.x_weights, len(self.base))
        if self.is_class.any():
            scores[self.is_class] += balance_scores(scores[self.is_class])
        lists = scores[: len(self.list_shares)]
        for _ in range(15):
            current = lists + self.from_overlaps
            beliefs = exponentiate_scores(current + balance_scores(current, self.list_shares))
            self.from_overlaps += self.weights.overlap * self.overlaps.score_keywords(
                beliefs @ self.lifts
            )
            self.from_overlaps /= 2
        lists += self.from_overlaps
        lists += balance_scores(lists, self.list_shares)
        self.scores = scores.astype(np.float32)

    def update_pairs(self) -> Floats:
        """Returns the scores of each pair's x-term, without those from its column."""
        s_beliefs = exponentiate_scores(
            self.scores[self.s_nodes] - self.s_weights[:, None] * self.to_s
        )
        x_priors = self.x_priors[self.is_probed.astype(int)]
        from_nodes = self.scores[self.x_nodes] - self.x_weights[:, None] * self.to_x
        from_nodes = np.log(exponentiate_scores(from_nodes) + 1e-7) - x_priors
        from_nodes = np.where(self.x_nodes[:, None] == NONE, self.isolation, from_nodes)
        x_beliefs = exponentiate_scores(from_nodes + self.from_columns)
        pair_counts = self.model.presences.sum(axis=1)
        for rows, likelihoods in self.model.list_likelihoods():
            self.to_s[rows] = x_beliefs[rows] @ likelihoods.T / pair_counts
            self.to_x[rows] = s_beliefs[rows] / pair_counts @ likelihoods
        x_scores = np.log(self.to_x + 1e-35) + from_nodes
        self.to_x /= np.exp(x_priors)
        for messages in (self.to_s, self.to_x):
            np.log(messages / (messages.max(axis=1, keepdims=True) + 1e-35) + 1e-3, out=messages)
        return np.asarray(x_scores)

    def update_columns(self, x_scores: Floats) -> None:
        passages = self.knowledge.passages
        rows = standardize_rows(passages.T)
        overall: Floats = rows @ rows.T
        overall = remove_diagonal(overall - overall.mean())
        for indexes, correlations in self.columns:
            for _ in range(3):
                scores = x_scores[indexes] + self.from_columns[indexes]
                beliefs = exponentiate_scores(scores + balance_scores(scores))
                messages = 0.7 * correlations.score_keywords(beliefs @ overall)
                self.from_columns[indexes] = (self.from_columns[indexes] + messages) / 2

    def compute_beliefs(self) -> tuple[Floats, Floats]:
        """Returns the keyword probabilities of each node, and of each pair's x-term."""
        for _ in range(ITERATION_COUNT):
            self.update_nodes()
            self.update_columns(self.update_pairs())
        self.update_nodes()
        x_scores = self.update_pairs() + self.from_columns
        for indexes in self.columns_by_list.values():
            x_scores[indexes] += balance_scores(x_scores[indexes])
        return exponentiate_scores(self.scores), exponentiate_scores(x_scores)


def guess_keywords(linked: LinkedView, knowledge: Knowledge, search_count: int) -> Integers:
    """Returns the likeliest keywords of each search. One without requests has resident terms."""
    simulated = knowledge.searches
    is_resident = knowledge.counts[simulated[:, 0]] >= knowledge.get_resident_threshold()
    counts = np.bincount(simulated[is_resident].ravel(), minlength=KEYWORD_COUNT)
    guesses = np.tile(counts.argsort()[-TERM_COUNT:], (search_count, 1))
    if linked.searches:
        nodes, pairs = Estimator(linked, knowledge).compute_beliefs()
        for search in linked.searches:
            beliefs = nodes[search.s_node] + pairs[search.pairs].sum(axis=0)
            guesses[search.index] = beliefs.argpartition(-TERM_COUNT)[-TERM_COUNT:]
    return guesses
