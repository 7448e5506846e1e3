"""The possible queries of each form: its commonest instances in a corpus."""

import re
from collections import Counter
from collections.abc import Callable, Iterable
from itertools import pairwise

import numpy as np
from workload import KEYWORD_COUNT, STOP_WORD_COUNT, Document, Floats, count_words

MIN_PREFIX_LENGTH, MAX_PREFIX_LENGTH = 4, 7


def list_phrases(words: list[str], stop_words: set[str]) -> Iterable[str]:
    return (f'"{" ".join(pair)}"' for pair in pairwise(words) if stop_words.isdisjoint(pair))


def list_long_phrases(words: list[str], stop_words: set[str]) -> Iterable[str]:
    """Three words, of which only the last is no stop word. So their lists differ in length."""
    for first, second, third in zip(words, words[1:], words[2:], strict=False):
        if first in stop_words and second in stop_words and third not in stop_words:
            yield f'"{first} {second} {third}"'


def list_proximities(words: list[str], stop_words: set[str]) -> Iterable[str]:
    for distance in (2, 3):
        for pair in zip(words, words[distance:], strict=False):
            if stop_words.isdisjoint(pair) and pair[0] != pair[1]:
                yield " w/5 ".join(sorted(pair))


def list_common_proximities(words: list[str], stop_words: set[str]) -> Iterable[str]:
    """The list of `the` is read only in part beside a rare word, and in steps for a page."""
    return (f"the w/5 {word}" for word in words if word not in stop_words)


def list_prefixes(words: list[str], stop_words: set[str]) -> Iterable[str]:
    """The longest prefixes need the list of their stem, and one for each of their words."""
    prefixes = (word[:-2][:MAX_PREFIX_LENGTH] for word in words if word not in stop_words)
    return (f"{prefix}*" for prefix in prefixes if len(prefix) >= MIN_PREFIX_LENGTH)


def list_restricted_proximities(words: list[str], stop_words: set[str]) -> Iterable[str]:
    """Two long lists are read only for the documents of the keyword."""
    return (f"{word} (the w/5 of)" for word in words if word not in stop_words)


FORMS: dict[str, Callable[[list[str], set[str]], Iterable[str]]] = {
    "phrase": list_phrases,
    "long-phrase": list_long_phrases,
    "proximity": list_proximities,
    "common-proximity": list_common_proximities,
    "prefix": list_prefixes,
    "word-and-proximity": list_restricted_proximities,
}


def list_queries(form: str, passages: Document) -> list[str]:
    stop_words = set(list(count_words(list(map(set, passages))))[:STOP_WORD_COUNT])
    queries = count_words([set(FORMS[form](words, stop_words)) for words in passages])
    return list(queries)[:KEYWORD_COUNT]


def list_names(query: str) -> list[str]:
    """Returns the words, prefixes or pairs of words whose lists `query` reads."""
    names = re.findall(r"[a-z]{2,}\*?", query)
    return list(map(" ".join, pairwise(names))) if query.startswith('"') else names


def count_list_lengths(queries: list[str], passages: Document) -> Floats:
    """Returns, by query, the unpadded lengths of its two shortest lists and of its longest."""
    counts = Counter(word for words in passages for word in words)
    counts.update(" ".join(pair) for words in passages for pair in pairwise(words))
    prefixes = {query.removesuffix("*") for query in queries if query.endswith("*")}
    for words in passages if prefixes else []:
        stems = {word[:length] for word in set(words) for length in range(MAX_PREFIX_LENGTH + 1)}
        counts.update(f"{prefix}*" for prefix in stems & prefixes)
    rows = []
    for query in queries:
        lengths = sorted(counts[name] for name in list_names(query))
        rows.append([lengths[0], lengths[:2][-1], lengths[-1]])
    return np.array(rows, float)
