"""What the servers expect to see of each keyword, from the auxiliary passages."""

from dataclasses import dataclass

import numpy as np
from scipy.special import expit
from transcript import Scheme
from workload import KEYWORD_COUNT, Floats, Integers, Workload, count_words, draw_searches

SIMULATED_SEARCHES = 600_000
SMOOTHING_SEARCHES = 600


@dataclass
class Knowledge:
    scheme: Scheme
    # Passages by keywords.
    passages: Floats
    counts: Floats
    # How much the square root of a count differs between the halves. Words cluster in documents.
    root_count_variances: Floats
    # The counts of all words, descending.
    ranked_counts: Floats
    # S-terms by x-terms: the share of a list that holds the x-term, and the expected searches.
    densities: Floats
    rates: Floats
    # The share of padding postings that hold each keyword.
    padding_densities: Floats
    # The share of a typical list that holds each word, descending.
    ranked_densities: Floats
    # Simulated searches, the s-term first.
    searches: Integers

    def get_resident_threshold(self) -> float:
        """Returns the count from which a keyword is resident."""
        rank = self.scheme.resident_keyword_count
        return float(self.ranked_counts[rank - 1]) if rank else 1e9


def compute_rates(searches: Integers, counts: Floats, densities: Floats) -> Floats:
    """Returns the expected occurrences of each pair in one search."""
    s_counts = np.bincount(searches[:, 0], minlength=KEYWORD_COUNT)[:, None] + 1.0
    rates = densities * (np.bincount(searches.ravel(), minlength=KEYWORD_COUNT) + 1) / counts
    rates = rates * expit(np.sqrt(counts) - np.sqrt(counts)[:, None]) + 1e-12
    rates *= (SMOOTHING_SEARCHES + s_counts) / rates.sum(axis=1, keepdims=True)
    np.add.at(rates, (searches[:, :1], searches[:, 1:]), 1)
    rates *= 2 * s_counts / len(searches) / rates.sum(axis=1, keepdims=True)
    return np.array(rates + 1e-12, np.float32)


def build_knowledge(
    workload: Workload, scheme: Scheme, search_count: int, rng: np.random.Generator
) -> Knowledge:
    passages = workload.auxiliary
    scale = scheme.document_count / len(passages)
    counts = passages.sum(axis=0) * scale + 0.5
    sizes = np.diff(workload.auxiliary_starts, append=len(passages))
    residuals = np.add.reduceat(passages, workload.auxiliary_starts) - np.outer(
        sizes, passages.mean(axis=0)
    )
    variances = 0.4 * (residuals**2).sum(axis=0) / counts
    joint = passages.T @ passages * scale
    independent = np.outer(joint.sum(axis=0) + 1, joint.sum(axis=0) + 1) / joint.sum()
    densities = (0.75 * joint + 0.25 * independent) / counts[:, None]
    np.fill_diagonal(densities, 0)
    searches = draw_searches(passages, workload, SIMULATED_SEARCHES, rng)
    noisy_roots = rng.normal(np.sqrt(counts)[searches], np.sqrt(variances)[searches])
    searches = np.take_along_axis(searches, noisy_roots.argsort(axis=1), axis=1)
    word_counts = np.array(list(count_words(workload.auxiliary_passages).values()))
    lengths = np.array(list(map(len, workload.auxiliary_passages)), np.float32)
    # A list favors long documents, which set more bits.
    shares = np.minimum(word_counts * (lengths @ lengths) / lengths.sum() ** 2, 0.999)
    return Knowledge(
        scheme=scheme,
        passages=passages,
        counts=counts,
        root_count_variances=variances,
        ranked_counts=word_counts * scale,
        densities=np.minimum(densities, 1),
        rates=compute_rates(searches, counts, densities) * search_count,
        padding_densities=lengths @ passages / lengths.sum(),
        ranked_densities=shares,
        searches=searches,
    )
