"""Splits a corpus into indexed and auxiliary passages, and draws searches from them."""

import json
import re
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]

PASSAGE_WORDS = 250
STOP_WORD_COUNT = 100
KEYWORD_COUNT = 1000


@dataclass
class Workload:
    """Keywords are numbered by their index in `keywords`."""

    keywords: list[str]
    popularity: Floats
    indexed_passages: list[set[str]]
    # Passages by keywords: 1 where a passage holds a keyword.
    indexed: Floats
    auxiliary: Floats


def split_passages(text: str) -> list[set[str]]:
    words = re.findall(r"[a-z]{2,30}", text.lower())
    starts = range(0, len(words), PASSAGE_WORDS)
    return [set(words[start : start + PASSAGE_WORDS]) for start in starts]


def build_incidence(passages: list[set[str]], keywords: list[str]) -> Floats:
    return np.array([[word in passage for word in keywords] for passage in passages], np.float64)


def create_workload(corpus_path: Path, rng: np.random.Generator) -> Workload:
    """Assigns all passages of a document to the same half, so the halves share no text."""
    with corpus_path.open(encoding="utf-8") as lines:
        documents = [split_passages(json.loads(line)["text"]) for line in lines]
    indexed, auxiliary = (
        [passage for number in numbers for passage in documents[number]]
        for numbers in np.array_split(rng.permutation(len(documents)), 2)
    )
    counts = Counter(word for passage in indexed + auxiliary for word in passage)
    ranked_words = sorted(counts, key=lambda word: (-counts[word], word))
    keywords = ranked_words[STOP_WORD_COUNT:][:KEYWORD_COUNT]
    return Workload(
        keywords=keywords,
        popularity=1.0 / (1 + rng.permutation(KEYWORD_COUNT)),
        indexed_passages=indexed,
        indexed=build_incidence(indexed, keywords),
        auxiliary=build_incidence(auxiliary, keywords),
    )


def draw_searches(
    incidence: Floats, popularity: Floats, shape: tuple[int, int], rng: np.random.Generator
) -> Integers:
    """Returns `shape[0]` searches, each of `shape[1]` keywords of one passage, rarest first."""
    search_count, keyword_count = shape
    counts = incidence.sum(axis=0)
    eligible_passages = np.flatnonzero(incidence.sum(axis=1) >= keyword_count)
    searches = []
    for passage in rng.choice(eligible_passages, search_count):
        present = np.flatnonzero(incidence[passage])
        sort_keys = rng.exponential(size=len(present)) / popularity[present]
        chosen = present[np.argsort(sort_keys)[:keyword_count]]
        searches.append(chosen[np.argsort(counts[chosen])])
    return np.array(searches)
