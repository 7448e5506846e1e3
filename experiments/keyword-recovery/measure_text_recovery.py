"""Measures how many phrase, proximity and prefix queries the servers of a local cluster recover.

The servers index the auxiliary passages in a cluster of their own, search it for every possible
query, and match the two recordings. They recognize repeats, so each query is recorded once.
"""

import argparse
import pickle
from collections import Counter, defaultdict
from collections.abc import Hashable
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from correlations import remove_diagonal
from inference import balance_scores, exponentiate_scores
from recorded_cluster import Call, start_cluster
from scipy.sparse import csr_array
from scipy.spatial.distance import cdist
from text_workload import FORMS, count_list_lengths, list_names, list_queries
from transcript import PROBE, SCAN, TOKEN_BYTES, Message, list_evaluations
from workload import Document, Floats, Integers, split_corpus

READ_TEXT = 5
READ_FRAGMENT = bytes([5, 2])
FILE_ID_BYTES = 17
RECORD_BLOCK_BYTES = 16_400
# The options of a search with an exact count, and of the web page's first request.
MODES: dict[str, dict[str, object]] = {
    "count": {"limit": 0},
    "page": {"limit": 12, "count": False},
}
# The servers are granted the best of these weights of shared items.
WEIGHTS = (0.005, 0.012, 0.03, 0.07, 0.15)
ITERATION_COUNT = 30
# Limits the weight of similarities that are equal in both recordings.
MAX_SLOPE = 0.8


@dataclass
class Trace:
    """What the servers saw of one query."""

    sizes: Counter[str] = field(default_factory=Counter)
    # Tokens, addresses and blocks, which other queries may share.
    items: dict[str, set[Hashable]] = field(default_factory=lambda: defaultdict(set))

    def add_evaluation(
        self, segment: bytes, request: Message, segment_format: int, round_index: int
    ) -> None:
        while (opcode := request.read_integer(1)) in (SCAN, PROBE, READ_TEXT):
            if opcode == SCAN:
                self.items["tokens"].add(request.read(TOKEN_BYTES))
                request.read_varint()
                request.read(request.read_varint() * (2 + TOKEN_BYTES))
            elif opcode == PROBE:
                addresses = request.read_addresses(segment_format).tolist()
                self.items["addresses"].update((segment, address) for address in addresses)
            else:
                start, count = request.read_varint(), request.read_varint()
                kind = "list" if round_index else "dictionary"
                self.items[f"{kind} blocks"].update(
                    (segment, start + index) for index in range(count)
                )
                self.items[f"{kind} reads"].add((segment, start))
                self.sizes[f"blocks of round {min(round_index, 3)}"] += count
                self.sizes["longest read"] = max(self.sizes["longest read"], count)

    def add_read(self, request: Message) -> None:
        file = request.read(FILE_ID_BYTES), request.read_varint()
        start, end = (request.read_varint() // RECORD_BLOCK_BYTES for _ in range(2))
        self.items["record blocks"].update(
            (file, index) for index in range(start, max(end, start + 1))
        )


def parse_calls(calls: list[Call], segment_format: int) -> Trace:
    trace = Trace()
    rounds: Counter[bytes] = Counter()
    for segment, request, reply in list_evaluations(calls):
        trace.add_evaluation(segment, Message(request), segment_format, rounds[segment])
        rounds[segment] += 1
        trace.sizes.update({"evaluations": 1, "reply bytes": len(reply)})
        if request[0] == SCAN:
            trace.sizes["first list"] += Message(reply).read_varint()
    for request, _ in calls:
        if request.startswith(READ_FRAGMENT):
            trace.add_read(Message(request.removeprefix(READ_FRAGMENT)))
    trace.sizes.update({kind: len(items) for kind, items in trace.items.items()})
    return trace


def record_queries(
    arguments: argparse.Namespace,
    passages: Document,
    queries: dict[str, list[str]],
    rng: np.random.Generator,
    half_index: int,
) -> dict[tuple[str, str], list[Trace]]:
    """Returns the trace of each query, by form and mode."""
    traces = {}
    settings = {"resident_keyword_count": arguments.resident_keywords}
    template = arguments.keys and arguments.keys / str(half_index)
    with start_cluster(arguments.binary, settings, template) as cluster:
        documents = [{"text": " ".join(words)} for words in passages]
        cluster.import_segments(documents, arguments.segments)
        for form, texts in queries.items():
            # A gateway's first prefix loads the vocabulary, whatever that prefix is.
            cluster.send_search({"query": texts[0]})
            for mode in arguments.modes:
                by_text = {}
                # With one order for both recordings, the gateway's caches would link them.
                for text in rng.permutation(texts).tolist():
                    calls = cluster.send_search({"query": text} | MODES[mode])[1]
                    by_text[text] = parse_calls(calls, arguments.segment_format)
                traces[form, mode] = [by_text[text] for text in texts]
    return traces


def compute_similarities(traces: list[Trace], kind: str) -> Floats:
    """Returns, for each two queries, how many more items they share than their totals predict."""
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


def list_sizes(traces: list[Trace]) -> Floats:
    kinds = sorted({kind for trace in traces for kind in trace.sizes})
    return np.log1p([[trace.sizes[kind] for kind in kinds] for trace in traces])


def score_sizes(observed: Floats, auxiliary: Floats) -> Floats:
    """Scores each row of `observed` against each of `auxiliary`, with a multivariate Student's t.

    The regression is fitted to the true pairs. Servers could fit it to two parts of their data.
    """
    features = np.column_stack([auxiliary, np.ones(len(auxiliary))])
    expected = features @ np.linalg.lstsq(features, observed)[0]
    covariance = np.cov((observed - expected).T) + 0.003 * np.eye(observed.shape[1])
    distances = cdist(observed, expected, "mahalanobis", VI=np.linalg.inv(covariance))
    return np.array(-(7 + observed.shape[1]) / 2 * np.log1p(distances**2 / 5), np.float32)


def match_queries(
    scores: Floats, similarities: list[tuple[Floats, Floats]], weight: float
) -> Floats:
    """Adds the evidence of observed and auxiliary `similarities` to `scores`, with `weight`."""
    messages = np.zeros_like(scores)
    slopes = [min(float(np.mean(first * second)), MAX_SLOPE) for first, second in similarities]
    for share in np.geomspace(0.1, 1, ITERATION_COUNT).tolist():
        beliefs = exponentiate_scores(scores + messages + balance_scores(scores + messages))
        for slope, (observed, known) in zip(slopes, similarities, strict=True):
            expected = slope * beliefs @ known
            evidence = observed @ expected - (expected**2).sum(axis=0) / 2
            messages += share * weight / (1 - slope**2) * evidence
        messages /= 2
    return beliefs


def measure_recovery(beliefs: Floats, counts: Integers) -> tuple[float, float]:
    """Returns the recovered shares of the searches and of the distinct queries."""
    is_recovered = beliefs.argmax(axis=1) == np.arange(len(counts))
    return float(np.average(is_recovered, weights=counts)), float(is_recovered.mean())


def print_recovery(
    name: str,
    recordings: list[list[Trace]],
    queries: list[str],
    lengths: Floats,
    arguments: argparse.Namespace,
) -> None:
    rng = np.random.default_rng(arguments.seed)
    popularity = 1 / (1 + rng.permutation(len(lengths)))
    rates = popularity / popularity.sum() * arguments.searches
    counts = rng.poisson(rates)
    frequencies = np.array(np.outer(counts, np.log(rates)) - rates, np.float32)
    observed, auxiliary = map(list_sizes, recordings)
    scores = frequencies + score_sizes(observed, np.hstack([auxiliary, np.log1p(lengths)]))
    similarities = [
        (
            compute_similarities(recordings[0], kind),
            compute_similarities(recordings[1], kind),
        )
        for kind in sorted({kind for trace in recordings[0] for kind in trace.items})
        if all(any(trace.items[kind] for trace in traces) for traces in recordings)
    ]
    results = [measure_recovery(match_queries(scores, [], 0), counts)]
    # Their own recording divides each word's queries among its copies in another way, so the
    # servers also try the lists that the known queries would share without copies.
    known_lists = [Trace(items={"names": set(list_names(query))}) for query in queries]
    known = compute_similarities(known_lists, "names")
    results += [
        measure_recovery(match_queries(scores, pairs, weight), counts)
        for pairs in (similarities, [(pair[0], known) for pair in similarities])
        for weight in WEIGHTS
    ]
    columns = {
        "frequencies": measure_recovery(match_queries(frequencies, [], 0), counts),
        "with sizes": results[0],
        "with shared items": max(results),
    }
    cells = (f"{key} {shares[0]:.1%} / {shares[1]:.1%}" for key, shares in columns.items())
    print(f"{name}: {', '.join(cells)}", flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the sealdex executable")
    parser.add_argument("corpus", type=Path, help="a JSONL file with a `text` on each line")
    parser.add_argument("--segment-format", type=int, choices=[6, 7], default=7)
    parser.add_argument("--segments", type=int, default=16)
    parser.add_argument("--resident-keywords", type=int, default=4096)
    parser.add_argument("--forms", nargs="+", choices=FORMS, default=list(FORMS))
    parser.add_argument("--modes", nargs="+", choices=MODES, default=list(MODES))
    parser.add_argument("--searches", type=int, default=30_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--transcript", type=Path, help="keeps the recording for the next run")
    parser.add_argument("--keys", type=Path, help="keeps the keys, and so the padding, likewise")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    rng = np.random.default_rng(arguments.seed)
    halves = [
        [passage for document in half for passage in document]
        for half in split_corpus(arguments.corpus, rng)
    ]
    queries = {form: list_queries(form, halves[0] + halves[1]) for form in arguments.forms}
    if arguments.transcript and arguments.transcript.exists():
        recordings = pickle.loads(arguments.transcript.read_bytes())
    else:
        recordings = [
            record_queries(arguments, half, queries, rng, index)
            for index, half in enumerate(halves)
        ]
        if arguments.transcript:
            arguments.transcript.write_bytes(pickle.dumps(recordings))
    print("recovered searches / recovered distinct queries")
    for form in arguments.forms:
        lengths = count_list_lengths(queries[form], halves[1])
        for mode in arguments.modes:
            traces = [recording[form, mode] for recording in recordings]
            print_recovery(f"{form}, {mode}", traces, queries[form], lengths, arguments)


if __name__ == "__main__":
    main()
