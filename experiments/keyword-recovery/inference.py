"""Guesses keywords by matching a transcript's statistics to those of the auxiliary passages."""

from dataclasses import dataclass

import numpy as np
from linking import LinkedView, link_searches
from scipy.optimize import linear_sum_assignment
from scipy.special import expit, softmax
from transcript import Observation
from workload import Floats, Integers, Workload, draw_searches

SIMULATED_SEARCHES = 200_000
ITERATION_COUNT = 60
NORMALIZATION_COUNT = 10
QUANTILE_COUNT = 12
LIFT_PSEUDOCOUNT = 10
# Words cluster in documents, so their counts vary this many times more than Poisson counts.
LENGTH_DISPERSION = 10
OVERLAP_DISPERSION = 4
FREQUENCY_DISPERSION = 1.5


@dataclass
class Knowledge:
    """What the server expects, by keyword."""

    co_occurrences: Floats
    s_term_frequencies: Floats


def build_knowledge(workload: Workload, keyword_count: int, rng: np.random.Generator) -> Knowledge:
    auxiliary = workload.auxiliary
    searches = draw_searches(
        auxiliary, workload.popularity, (SIMULATED_SEARCHES, keyword_count), rng
    )
    frequencies = np.bincount(searches[:, 0], minlength=len(workload.keywords)) + 1
    scale = len(workload.indexed) / len(auxiliary)
    return Knowledge((auxiliary.T @ auxiliary + 1) * scale, frequencies / frequencies.sum())


def score_counts(observed: Floats, expected: Floats, dispersion: float) -> Floats:
    """Returns a log-likelihood. The square root of a Poisson count has the variance 1/4."""
    differences: Floats = np.sqrt(observed) - np.sqrt(expected)
    return -2 * differences**2 / dispersion


def normalize_scores(scores: Floats) -> Floats:
    """Returns each s-term's probabilities, scaled so that a keyword has at most about 1 in all."""
    beliefs: Floats = softmax(scores, axis=1) + 1e-30
    for _ in range(NORMALIZATION_COUNT):
        beliefs /= np.maximum(beliefs.sum(axis=0), 1)
        beliefs /= beliefs.sum(axis=1, keepdims=True)
    return beliefs


def fit_independent_overlaps(overlaps: Floats, lengths: Floats) -> Floats:
    """Returns the overlaps that the row sums alone predict. Which overlaps a server sees depends on
    the lengths of both lists, so the sums are taken for each quantile of the lengths.
    """
    quantiles = lengths.argsort().argsort() * QUANTILE_COUNT // len(lengths)
    indicators = np.eye(QUANTILE_COUNT)[quantiles]
    row_sums = overlaps @ indicators + 0.1
    totals = (indicators.T @ row_sums)[quantiles][:, quantiles]
    return remove_diagonal(row_sums[:, quantiles] * row_sums[:, quantiles].T / totals)


def remove_diagonal(matrix: Floats) -> Floats:
    return matrix - np.diag(matrix.diagonal())


def assign_s_terms(view: LinkedView, knowledge: Knowledge, length_scores: Floats) -> Integers:
    """Returns a keyword for each s-term, refined by the overlaps under the previous beliefs."""
    expected_counts = knowledge.s_term_frequencies * len(view.s_terms)
    search_counts = np.bincount(view.s_terms)[:, None].astype(np.float64)
    base_scores = length_scores + score_counts(search_counts, expected_counts, FREQUENCY_DISPERSION)
    overlaps = remove_diagonal(view.overlaps)
    independent = fit_independent_overlaps(overlaps, view.list_lengths)
    auxiliary = remove_diagonal(knowledge.co_occurrences)
    auxiliary_independent = fit_independent_overlaps(auxiliary, knowledge.co_occurrences.diagonal())
    lifts = (auxiliary + LIFT_PSEUDOCOUNT) / (auxiliary_independent + LIFT_PSEUDOCOUNT)
    scores = base_scores
    for _ in range(ITERATION_COUNT):
        expected_lifts = normalize_scores(scores) @ lifts
        likelihoods = overlaps @ np.log(expected_lifts) - independent @ (expected_lifts - 1)
        scores = (scores + base_scores + likelihoods / OVERLAP_DISPERSION) / 2
    return linear_sum_assignment(scores, maximize=True)[1].astype(np.int64)


def score_results(view: LinkedView, observations: list[Observation]) -> Floats:
    """Returns, by search and s-term, how much more of the results than expected are in its list."""
    fractions = view.overlaps / np.maximum(view.overlaps.diagonal(), 1)[:, None]
    result_counts = np.array([len(seen.results) for seen in observations])
    expected = result_counts[:, None] * fractions[view.s_terms]
    return -score_counts(np.maximum(view.result_overlaps, expected), expected, 1)


def score_x_term(
    observations: list[Observation],
    term_index: int,
    expected: Floats,
    counts: Floats,
    popularity: Floats,
) -> tuple[Floats, Floats]:
    """Returns the scores of one x-term by search and keyword, and each keyword's expected probes.

    `expected` has the co-occurrences of each search's s-term, and `counts` the list lengths.
    """
    lengths = np.array([[seen.list_length] for seen in observations])
    has_list = np.array([[term_index in seen.pair_counts] for seen in observations])
    pair_counts = np.array([[seen.pair_counts.get(term_index, -1)] for seen in observations])
    # A pair has a list if the product of its counts reaches a threshold.
    threshold = lengths[~has_list].max(initial=1) ** 2
    list_probabilities = expit(10 * np.log(lengths * counts / threshold))
    priors = expected * popularity / (popularity + 10 * popularity.mean())
    priors *= expit(10 * np.log(counts / lengths))
    priors *= np.where(has_list, list_probabilities, 1 - list_probabilities) + 0.01
    priors /= priors.sum(axis=1, keepdims=True)
    count_scores = score_counts(np.maximum(pair_counts, 0), expected, OVERLAP_DISPERSION)
    return np.log(priors) + (pair_counts >= 0) * count_scores, (priors * ~has_list).sum(axis=0)


def guess_keywords(
    observations: list[Observation], knowledge: Knowledge, popularity: Floats, is_padded: bool
) -> Integers:
    """Returns the keywords of each search, the s-term first.

    With `is_padded`, each list length is known only up to the next power of two.
    """
    view = link_searches(observations)
    counts = knowledge.co_occurrences.diagonal()
    lengths = view.list_lengths[:, None]
    nearest_lengths = np.clip(counts, lengths / 2 if is_padded else lengths, lengths)
    assignment = assign_s_terms(
        view, knowledge, score_counts(nearest_lengths, counts, LENGTH_DISPERSION)
    )
    guesses = [assignment[view.s_terms]]
    expected = knowledge.co_occurrences[guesses[0]]
    rows = np.arange(len(observations))
    expected[rows, guesses[0]] = 1
    result_scores = score_results(view, observations)
    class_scores = np.zeros((view.x_classes.max(initial=0) + 1, len(counts)))
    expected_probes = np.zeros(len(counts))
    for term_index, classes in enumerate(view.x_classes.T):
        scores, probe_counts = score_x_term(observations, term_index, expected, counts, popularity)
        scores[:, assignment] += result_scores
        np.add.at(class_scores, classes, scores)
        expected_probes += probe_counts
    # A class that spans several s-terms has nearly all probes of its keyword.
    class_s_terms = np.unique(view.x_classes * len(assignment) + view.s_terms[:, None])
    s_term_counts = np.bincount(class_s_terms // len(assignment), minlength=len(class_scores))
    class_scores[s_term_counts > 1] -= expected_probes
    for classes in view.x_classes.T:
        scores = class_scores[classes]
        scores[rows, np.array(guesses)] = -np.inf
        guesses.append(scores.argmax(axis=1))
    return np.array(guesses).T
