"""Splits a corpus into indexed and auxiliary passages, and draws searches from them."""

import json
import re
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.floating[Any]]
Integers = NDArray[np.int64]
# The words of each passage.
Document = list[list[str]]

PASSAGE_WORDS = 250
STOP_WORD_COUNT = 100
KEYWORD_COUNT = 1000
TERM_COUNT = 3
BATCH_LENGTH = 4096


@dataclass
class Workload:
    """Keywords are numbered by their index in `keywords`."""

    keywords: list[str]
    popularity: Floats
    empty_fraction: float
    indexed_passages: list[set[str]]
    auxiliary_passages: list[set[str]]
    # Passages by keywords: 1 where a passage holds a keyword.
    indexed: Floats
    auxiliary: Floats
    # The index of the first passage of each auxiliary document.
    auxiliary_starts: Integers


def split_passages(text: str, passage_words: int) -> Document:
    words = re.findall(r"[a-z]{2,30}", text.lower())
    starts = range(0, len(words), passage_words)
    return [words[start : start + passage_words] for start in starts]


def split_corpus(
    path: Path, rng: np.random.Generator, passage_words: int = PASSAGE_WORDS
) -> list[list[Document]]:
    """Returns two random halves of the documents, which so share no text."""
    with path.open(encoding="utf-8") as lines:
        documents = [split_passages(json.loads(line)["text"], passage_words) for line in lines]
    halves = np.array_split(rng.permutation(len(documents)), 2)
    return [[documents[number] for number in numbers] for numbers in halves]


def build_incidence(passages: list[set[str]], keywords: list[str]) -> Floats:
    numbers = {word: number for number, word in enumerate(keywords)}
    incidence = np.zeros((len(passages), len(keywords)), np.float32)
    for row, passage in zip(incidence, passages, strict=True):
        row[[numbers[word] for word in passage if word in numbers]] = 1
    return incidence


def count_words(passages: list[set[str]]) -> dict[str, int]:
    """Returns the number of passages with each word, the commonest first."""
    counts = Counter(word for passage in passages for word in passage)
    return dict(sorted(counts.items(), key=lambda item: (-item[1], item[0])))


def create_workload(
    corpus_path: Path, passage_words: int, empty_fraction: float, rng: np.random.Generator
) -> Workload:
    halves = split_corpus(corpus_path, rng, passage_words)
    indexed, auxiliary = (
        [set(words) for document in half for words in document] for half in halves
    )
    keywords = list(count_words(indexed + auxiliary))[STOP_WORD_COUNT:][:KEYWORD_COUNT]
    return Workload(
        keywords=keywords,
        popularity=1.0 / (1 + rng.permutation(KEYWORD_COUNT).astype(np.float32)),
        empty_fraction=empty_fraction,
        indexed_passages=indexed,
        auxiliary_passages=auxiliary,
        indexed=build_incidence(indexed, keywords),
        auxiliary=build_incidence(auxiliary, keywords),
        auxiliary_starts=np.cumsum([0, *map(len, halves[1][:-1])]),
    )


def draw_keywords(weights: Floats, rng: np.random.Generator) -> Integers:
    """Draws distinct keywords for each row of `weights`."""
    sort_keys = -weights / (rng.standard_exponential(weights.shape, np.float32) + 1e-30)
    return np.argpartition(sort_keys, TERM_COUNT, axis=1)[:, :TERM_COUNT].copy()


def draw_searches(
    incidence: Floats, workload: Workload, search_count: int, rng: np.random.Generator
) -> Integers:
    """Returns searches of keywords from one passage each, mixed with some that match nothing."""
    empty_count = round(search_count * workload.empty_fraction)
    eligible = np.flatnonzero(incidence.sum(axis=1) >= TERM_COUNT)
    passages = rng.choice(eligible, search_count - empty_count)
    batches = np.array_split(passages, 1 + len(passages) // BATCH_LENGTH)
    searches = [draw_keywords(incidence[batch] * workload.popularity, rng) for batch in batches]
    lists = np.packbits(incidence.T > 0, axis=1).copy()
    while empty_count > 0:
        candidates = draw_keywords(np.tile(workload.popularity, (BATCH_LENGTH, 1)), rng)
        has_match = np.bitwise_and.reduce(lists[candidates], axis=1).any(axis=1)
        searches.append(candidates[~has_match][:empty_count])
        empty_count -= len(searches[-1])
    return rng.permuted(rng.permutation(np.concatenate(searches)), axis=1)
