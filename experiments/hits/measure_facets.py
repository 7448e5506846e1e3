#!/usr/bin/env python3
"""Compare the CPU time of ranked searches with and without three facets, by their match counts."""

import argparse
import itertools
import json
import random
import re
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from measure_hits import open_connection, read_cpu_seconds, run_cluster, send_search

FACETS = ["client", "type", "date.year"]
SAMPLED_DOCUMENT_COUNT = 900
SEARCH_COUNT = 2000


def draw_queries(corpus_path: Path) -> list[str]:
    """Return one to three words of each of the first documents."""
    generator = random.Random(1)
    with corpus_path.open() as corpus:
        texts = [
            json.loads(line)["text"] for line in itertools.islice(corpus, SAMPLED_DOCUMENT_COUNT)
        ]
    vocabularies = [sorted(set(re.findall(r"\b[a-z]{5,}\b", text))) for text in texts]
    return [
        " ".join(generator.sample(words, generator.randint(1, 3)))
        for words in vocabularies
        if len(words) >= 3
    ]


def measure_cpu_us(process_ids: list[int], queries: list[str], fields: dict[str, Any]) -> float:
    """Return the CPU time of a ranked search with `fields`, in all processes."""
    connection, start_seconds = open_connection(), read_cpu_seconds(process_ids)
    for query in itertools.islice(itertools.cycle(queries), SEARCH_COUNT):
        send_search(connection, {"query": query, "sort": "relevance", "limit": 20, **fields})
    return 1e6 * (read_cpu_seconds(process_ids) - start_seconds) / SEARCH_COUNT


def main() -> None:
    """Import the archive corpus, and print one line for each power of ten of the match count."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/sealdex"))
    parser.add_argument("--documents", type=int, default=100_000)
    arguments = parser.parse_args()
    binary = str(arguments.binary.resolve())
    with tempfile.TemporaryDirectory() as name, run_cluster(binary, Path(name), 1) as process_ids:
        generation = f"bench generate --documents {arguments.documents} --output corpus.jsonl"
        for options in (generation, "import corpus.jsonl"):
            subprocess.run([binary, *options.split()], cwd=name, check=True, capture_output=True)
        connection = open_connection()
        groups: dict[int, list[str]] = {}
        for query in [*draw_queries(Path(name) / "corpus.jsonl"), "*"]:
            count = json.loads(send_search(connection, {"query": query, "limit": 0}))["count"]
            groups.setdefault(10 ** (len(str(count)) - 1), []).append(query)
        for min_count, queries in sorted(groups.items()):
            plain, faceted = (
                measure_cpu_us(process_ids, queries, fields) for fields in ({}, {"facets": FACETS})
            )
            print(f"from {min_count} matches: {plain:.0f} µs, with facets {faceted:.0f} µs")


if __name__ == "__main__":
    main()
