"""Measures how many searched phrases the servers of a local cluster recover from its traffic.

The servers index the auxiliary passages in a cluster of their own, search it for every possible
phrase, and match the two recordings. They recognize repeats, so each phrase is recorded once.
"""

import argparse
import json
from collections import Counter, defaultdict
from collections.abc import Hashable
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

import numpy as np
from correlations import Correlations, remove_diagonal
from inference import balance_scores, exponentiate_scores
from likelihoods import score_deviation, score_frequency
from linking import parse_addresses
from recorded_cluster import Call, start_cluster
from scipy.sparse import csr_array
from transcript import ADDRESS_BYTES, PROBE, SCAN, TOKEN_BYTES, Message, list_evaluations
from workload import KEYWORD_COUNT, STOP_WORD_COUNT, Floats, count_words, split_corpus

READ_TEXT = 5
READ_FRAGMENT = bytes([5, 2])
FILE_ID_BYTES = 17
RECORD_BLOCK_BYTES = 16_400


@dataclass
class Trace:
    """What the servers saw of one phrase."""

    sizes: Counter[str] = field(default_factory=Counter)
    # Tokens, addresses and blocks, which other phrases may share.
    items: dict[str, set[Hashable]] = field(default_factory=lambda: defaultdict(set))

    def add_evaluation(self, segment: bytes, request: Message) -> None:
        while (opcode := request.read_integer(1)) in (SCAN, PROBE, READ_TEXT):
            if opcode == SCAN:
                self.items["tokens"].add(request.read(TOKEN_BYTES))
                request.read_varint()
                request.read(request.read_varint() * (2 + TOKEN_BYTES))
            elif opcode == PROBE:
                addresses = parse_addresses(request.read(request.read_varint() * ADDRESS_BYTES))
                self.items["addresses"].update(addresses.tolist())
            else:
                start, count = request.read_varint(), request.read_varint()
                self.items["text blocks"].update((segment, start + index) for index in range(count))

    def add_read(self, request: Message) -> None:
        file = request.read(FILE_ID_BYTES), request.read_varint()
        start, end = (request.read_varint() // RECORD_BLOCK_BYTES for _ in range(2))
        self.items["record blocks"].update(
            (file, index) for index in range(start, max(end, start + 1))
        )


def parse_calls(calls: list[Call]) -> Trace:
    trace = Trace()
    for segment, request, reply in list_evaluations(calls):
        trace.add_evaluation(segment, Message(request))
        if request[0] == SCAN:
            trace.sizes["first list"] += Message(reply).read_varint()
    for request, _ in calls:
        if request.startswith(READ_FRAGMENT):
            trace.add_read(Message(request.removeprefix(READ_FRAGMENT)))
    trace.sizes.update({kind: len(items) for kind, items in trace.items.items()})
    return trace


def record_phrases(
    arguments: argparse.Namespace, passages: list[list[str]], phrases: list[str]
) -> list[Trace]:
    texts = [f" {' '.join(words)} " for words in passages]
    traces = []
    with start_cluster(arguments.binary, {}) as cluster:
        cluster.import_segments([{"text": text} for text in texts], arguments.segments)
        for phrase in phrases:
            expected = [number for number, text in enumerate(texts) if f" {phrase} " in text]
            traces.append(
                parse_calls(cluster.check_search({"query": json.dumps(phrase)}, expected))
            )
    return traces


def compute_similarities(traces: list[Trace], kind: str) -> Floats:
    """Returns, for each two phrases, how many more items they share than their totals predict."""
    numbers: dict[Hashable, int] = {}
    rows, columns = np.array(
        [
            (row, numbers.setdefault(item, len(numbers)))
            for row, trace in enumerate(traces)
            for item in trace.items[kind]
        ]
    ).T
    incidence = csr_array((np.ones(len(rows)), (rows, columns)), shape=(len(traces), len(numbers)))
    common = remove_diagonal((incidence @ incidence.T).toarray())
    expected = np.outer(common.sum(axis=0), common.sum(axis=0)) / (common.sum() + 1)
    excess = remove_diagonal(np.sqrt(common + 0.375) - np.sqrt(expected + 0.375))
    return remove_diagonal((excess - excess.mean()) / (excess.std() + 1e-9))


def match_traces(
    observed: list[Trace], auxiliary: list[Trace], scores: Floats, weight: float
) -> Floats:
    """Adds the evidence of the sizes to `scores`, and that of shared items with `weight`."""
    for kind in {kind for trace in observed for kind in trace.sizes}:
        sizes, expected = np.log1p(
            [[trace.sizes[kind] for trace in traces] for traces in (observed, auxiliary)]
        )
        scores = scores + score_deviation(
            sizes[:, None] - expected, (0.01 + expected.std() / 2) ** 2
        )
    similarities = [
        (
            Correlations(
                compute_similarities(observed, kind), np.full(scores.shape, weight, np.float32)
            ),
            compute_similarities(auxiliary, kind) / 2,
        )
        for kind in ["tokens", "addresses", "record blocks"]
        if all(any(trace.items[kind] for trace in traces) for traces in (observed, auxiliary))
    ]
    messages = np.zeros_like(scores)
    for _ in range(40):
        beliefs = exponentiate_scores(scores + messages + balance_scores(scores + messages))
        for correlations, known in similarities:
            messages += correlations.score_keywords(beliefs @ known)
        messages /= 2
    return beliefs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the sealdex executable")
    parser.add_argument("corpus", type=Path, help="a JSONL file with a `text` on each line")
    parser.add_argument("--segments", type=int, default=16)
    parser.add_argument("--searches", type=int, default=30_000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    rng = np.random.default_rng(arguments.seed)
    halves = [
        [passage for document in half for passage in document]
        for half in split_corpus(arguments.corpus, rng)
    ]
    passages = halves[0] + halves[1]
    stop_words = set(list(count_words(list(map(set, passages))))[:STOP_WORD_COUNT])
    pairs = [
        {" ".join(pair) for pair in pairwise(words) if stop_words.isdisjoint(pair)}
        for words in passages
    ]
    phrases = rng.permutation(list(count_words(pairs))[:KEYWORD_COUNT]).tolist()
    popularity = 1 / (1 + rng.permutation(KEYWORD_COUNT))
    popularity /= popularity.sum()
    counts = rng.multinomial(arguments.searches, popularity)
    scores = score_frequency(counts.astype(float), popularity * arguments.searches)
    observed, auxiliary = (record_phrases(arguments, half, phrases) for half in halves)
    for name, beliefs in [
        ("frequencies", scores),
        ("and sizes", match_traces(observed, auxiliary, scores, 0)),
        ("and shared requests", match_traces(observed, auxiliary, scores, 0.1)),
    ]:
        is_recovered = beliefs.argmax(axis=1) == np.arange(KEYWORD_COUNT)
        print(
            f"{name}: {np.average(is_recovered, weights=counts):.1%} of the searches, "
            f"{is_recovered.mean():.1%} of the phrases"
        )


if __name__ == "__main__":
    main()
