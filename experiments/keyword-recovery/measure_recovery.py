"""Measures how many searched keywords the servers of a local cluster recover from its traffic."""

import argparse
import gc
import pickle
from pathlib import Path

import numpy as np
from inference import guess_keywords
from knowledge import build_knowledge
from linking import link_searches
from recorded_cluster import start_cluster
from transcript import Evaluation, Scheme, list_evaluations, parse_search
from workload import (
    PASSAGE_WORDS,
    TERM_COUNT,
    Integers,
    Workload,
    count_words,
    create_workload,
    draw_searches,
)

DEFAULT_RESIDENT_KEYWORD_COUNT = 4096


def record_searches(
    arguments: argparse.Namespace, workload: Workload, searches: Integers
) -> tuple[Scheme, list[list[Evaluation]]]:
    """Runs each of `searches` as the command line does, and checks its answer."""
    resident_count = arguments.resident_keywords if arguments.segment_format >= 7 else 0
    settings = {"resident_keyword_count": resident_count} if arguments.segment_format >= 7 else {}
    transcript = []
    with start_cluster(arguments.binary, settings) as cluster:
        documents = [{"keywords": sorted(words)} for words in workload.indexed_passages]
        cluster.import_segments(documents, arguments.segments)
        lists = np.ascontiguousarray(workload.indexed.T, bool)
        for search in searches:
            query = " ".join(f'"{workload.keywords[number]}"' for number in search)
            body = {"query": query, "explain": not arguments.no_explain}
            calls = cluster.check_search(body, np.flatnonzero(lists[search].all(axis=0)).tolist())
            transcript.append(list(dict.fromkeys(list_evaluations(calls))))
    scheme = Scheme(
        arguments.segment_format, resident_count, arguments.segments, len(workload.indexed)
    )
    return scheme, transcript


def print_recovery(
    workload: Workload, scheme: Scheme, searches: Integers, guesses: Integers
) -> None:
    counts = workload.indexed.sum(axis=0)[searches]
    ranked_counts = list(count_words(workload.indexed_passages).values())
    resident_counts = ranked_counts[: scheme.resident_keyword_count]
    print(f"resident pairs: {sum(resident_counts) / sum(ranked_counts):.0%}")
    is_recovered = (searches[:, :, None] == guesses[:, None, :]).any(axis=2)
    for name, is_counted in [
        ("all", counts >= 0),
        ("non-resident", counts < min(resident_counts, default=np.inf)),
        ("rarest", counts.argsort().argsort() == 0),
    ]:
        if total := is_counted.sum():
            constant_count = np.sort(np.bincount(searches[is_counted]))[-TERM_COUNT:].sum()
            print(
                f"{name} keywords: {is_recovered[is_counted].mean():.1%} of {total} recovered; "
                f"the best constant guess gets {constant_count / total:.1%}"
            )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the sealdex executable")
    parser.add_argument("corpus", type=Path, help="a JSONL file with a `text` on each line")
    parser.add_argument("--segment-format", type=int, choices=[6, 7, 9], default=9)
    parser.add_argument("--passage-words", type=int, default=PASSAGE_WORDS)
    parser.add_argument("--resident-keywords", type=int, default=DEFAULT_RESIDENT_KEYWORD_COUNT)
    parser.add_argument("--segments", type=int, default=16)
    parser.add_argument("--searches", type=int, default=30_000)
    parser.add_argument("--empty-fraction", type=float, default=0.1, help="searches with no match")
    parser.add_argument("--no-explain", action="store_true", help="do not explain empty results")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--transcript", type=Path, help="keeps the recording for the next run")
    return parser.parse_args()


def main() -> None:
    # Collections of the millions of parsed objects would take most of the time.
    gc.disable()
    arguments = parse_arguments()
    rng = np.random.default_rng(arguments.seed).spawn(1)[0]
    workload = create_workload(
        arguments.corpus, arguments.passage_words, arguments.empty_fraction, rng
    )
    searches = draw_searches(workload.indexed, workload, arguments.searches, rng)
    if arguments.transcript and arguments.transcript.exists():
        scheme, transcript = pickle.loads(arguments.transcript.read_bytes())
    else:
        scheme, transcript = record_searches(arguments, workload, searches)
        if arguments.transcript:
            arguments.transcript.write_bytes(pickle.dumps((scheme, transcript)))
    linked = link_searches([parse_search(search, scheme) for search in transcript], scheme)
    print(f"{scheme}: servers saw {len(linked.searches)} of {len(searches)} searches")
    if scheme.is_padded and linked.searches:
        print(f"{linked.column_count} columns, {linked.has_resident_columns=}")
    knowledge = build_knowledge(workload, scheme, len(searches), rng)
    print_recovery(workload, scheme, searches, guess_keywords(linked, knowledge, len(searches)))


if __name__ == "__main__":
    main()
