"""Computes the information in each kind of text list, for one segment of a JSONL corpus.

A list of n out of N values needs log2(N choose n) bits if they are independent. Words are not: the
`clustered` figure is the entropy of the bit lengths of a list's gaps, plus their other bits.
"""

import argparse
import json
import re
from array import array
from collections import defaultdict
from itertools import count, islice
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.special import gammaln

Integers = NDArray[np.integer[Any]]
WORD = re.compile(r"\w+")
COMMON_WORD_COUNT = 32
MAX_PREFIX_CHARACTERS = 6
# A longer list is not part of its dictionary entry.
MAX_INLINE_POSTINGS = 18


def count_independent_bits(lengths: Integers, value_bound: int) -> float:
    nats = gammaln(value_bound + 1) - gammaln(lengths + 1.0) - gammaln(value_bound - lengths + 1.0)
    return float(nats.sum() / np.log(2))


def count_clustered_bits(values: Integers) -> float:
    bit_lengths = np.frexp(np.diff(values, prepend=0))[1]
    counts = np.bincount(bit_lengths)
    counts = counts[counts > 0]
    entropy = -(counts * np.log2(counts / len(values))).sum()
    return float(entropy + np.maximum(bit_lengths - 1, 0).sum())


def invert_keys(keys: Integers, position_bits: int) -> tuple[Integers, Integers]:
    """Returns the positions in the order of their keys, and the bounds of each key's positions."""
    records = keys.astype(np.uint64) << np.uint64(position_bits)
    records |= np.arange(len(keys), dtype=np.uint32)
    records.sort()
    positions = (records & np.uint64(2**position_bits - 1)).astype(np.int32)
    records >>= np.uint64(position_bits)
    return positions, np.flatnonzero(np.r_[True, records[1:] != records[:-1], True])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path, help="a JSONL file with a `text` on each line")
    parser.add_argument("--documents", type=int)
    arguments = parser.parse_args()
    numbers: dict[str, int] = defaultdict(count().__next__)
    prefix_counts: dict[str, int] = defaultdict(int)
    token_array, document_count = array("i"), 0
    for line in islice(arguments.corpus.open(), arguments.documents):
        words = WORD.findall(json.loads(line)["text"].lower())
        token_array.extend(map(numbers.__getitem__, words))
        document_count += 1
        sizes = range(1, MAX_PREFIX_CHARACTERS + 1)
        distinct = set(words)
        for prefix in distinct.union(word[:size] for word in distinct for size in sizes):
            prefix_counts[prefix] += 1
    tokens = np.frombuffer(token_array, np.int32)
    token_count = len(tokens)

    def print_row(name: str, lengths: Integers, value_bound: int, clustered: str = "") -> None:
        size = count_independent_bits(lengths, value_bound) / 8 / token_count
        lists, postings = len(lengths) / token_count, lengths.sum() / token_count
        print(f"{name:16}{lists:8.4f} lists {postings:6.3f} postings {size:6.3f} bytes {clustered}")

    def print_positions(name: str, positions: Integers, bounds: Integers, lists: Integers) -> None:
        bits = sum(count_clustered_bits(positions[bounds[i] : bounds[i + 1]]) for i in lists)
        clustered = f"{bits / 8 / token_count:.3f} clustered"
        print_row(name, np.diff(bounds)[lists], token_count, clustered)

    print(f"{document_count} documents, {token_count} tokens. For each token:")
    position_bits = token_count.bit_length()
    positions, bounds = invert_keys(tokens, position_bits)
    lengths = np.diff(bounds)
    ranked = np.argsort(-lengths)
    print_positions("common words", positions, bounds, ranked[:COMMON_WORD_COUNT])
    others = ranked[COMMON_WORD_COUNT:]
    print_positions("other words", positions, bounds, others[lengths[others] > MAX_INLINE_POSTINGS])
    print_row("inline words", lengths[lengths <= MAX_INLINE_POSTINGS], token_count)
    pairs = tokens[:-1].astype(np.uint64) * np.uint64(len(numbers)) + tokens[1:].astype(np.uint64)
    # A key of a pair has at most the bits that a position leaves. Few of them collide.
    pairs *= np.uint64(0x9E3779B97F4A7C15)
    pairs >>= np.uint64(position_bits)
    positions, bounds = invert_keys(pairs, position_bits)
    lengths = np.diff(bounds)
    print_positions("pairs", positions, bounds, np.flatnonzero(lengths > MAX_INLINE_POSTINGS))
    print_row("inline pairs", lengths[lengths <= MAX_INLINE_POSTINGS], token_count)
    print_row("  single pairs", lengths[lengths == 1], token_count)
    for divisor in (1024, 4096):
        print_row(f"  over N / {divisor}", lengths[lengths > token_count // divisor], token_count)
    print_row("prefixes", np.array(list(prefix_counts.values())), document_count)


if __name__ == "__main__":
    main()
