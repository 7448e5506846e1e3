"""Measures how many searched keywords a server recovers from the traffic of a local cluster."""

import argparse
import json
import pickle
from pathlib import Path

import numpy as np
from inference import build_knowledge, guess_keywords
from recorded_cluster import start_cluster
from transcript import ID_BYTES, Observation, parse_calls
from variants import VARIANTS
from workload import Integers, Workload, create_workload, draw_searches


def record_searches(
    binary: Path, version: int, workload: Workload, searches: Integers, rng: np.random.Generator
) -> list[Observation]:
    """Runs each of `searches`, and after it a get of one random result."""
    observations = []
    with start_cluster(binary) as cluster:
        lines = (
            json.dumps({"id": f"{number:0{ID_BYTES}}", "keywords": sorted(words)})
            for number, words in enumerate(workload.indexed_passages)
        )
        cluster.send_request("/v1/import", "\n".join(lines))
        cluster.send_request("/v1/compact", "{}")
        lists = np.ascontiguousarray(workload.indexed.T, bool)
        for search in searches:
            body = json.dumps({"keywords": sorted(workload.keywords[number] for number in search)})
            response, search_calls = cluster.send_request("/v1/search", body)
            ids = sorted(response["ids"])
            if list(map(int, ids)) != np.flatnonzero(lists[search].all(axis=0)).tolist():
                raise RuntimeError(f"wrong answer for {body}")
            _, get_calls = cluster.send_request(f"/v1/documents/{ids[rng.integers(len(ids))]}")
            observations.append(parse_calls(search_calls, get_calls, version))
    return observations


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the sealdex executable")
    parser.add_argument("corpus", type=Path, help="a JSONL file with a `text` on each line")
    parser.add_argument("--segment-format", type=int, choices=[5, 6], default=6)
    parser.add_argument("--keywords", type=int, default=3, help="keywords in each search")
    parser.add_argument("--searches", type=int, nargs="+", default=[3000, 30_000])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--variants", nargs="+", default=[""], help=f"comma-separated sets of {list(VARIANTS)}"
    )
    parser.add_argument("--transcript", type=Path, help="keeps the recording for the next run")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    rng, get_rng = np.random.default_rng(arguments.seed).spawn(2)
    workload = create_workload(arguments.corpus, rng)
    shape = (max(arguments.searches), arguments.keywords)
    searches = draw_searches(workload.indexed, workload.popularity, shape, rng)
    if arguments.transcript and arguments.transcript.exists():
        observations = pickle.loads(arguments.transcript.read_bytes())
    else:
        observations = record_searches(
            arguments.binary, arguments.segment_format, workload, searches, get_rng
        )
        if arguments.transcript:
            arguments.transcript.write_bytes(pickle.dumps(observations))
    knowledge = build_knowledge(workload, arguments.keywords, rng)
    best_counts = np.sort(np.bincount(searches.ravel()))[-arguments.keywords :]
    print(f"the best constant guess: {best_counts.sum() / searches.size:.1%}")
    for search_count in arguments.searches:
        # A search that the gateway answers from its cache is invisible, and counts as a miss.
        visible = [index for index in range(search_count) if observations[index].list_length]
        for names in arguments.variants:
            seen = [observations[index] for index in visible]
            for name in filter(None, names.split(",")):
                seen = VARIANTS[name](seen)
            guesses = guess_keywords(seen, knowledge, workload.popularity, "padded-lists" in names)
            is_correct = (guesses[:, :, None] == searches[visible, None, :]).any(axis=2)
            rates = is_correct.sum(axis=0) / search_count
            print(
                f"{search_count} searches, {len(visible)} visible, {names or 'as recorded'}: "
                f"{rates.mean():.1%} of keywords, {rates[0]:.1%} of s-terms",
                flush=True,
            )


if __name__ == "__main__":
    main()
