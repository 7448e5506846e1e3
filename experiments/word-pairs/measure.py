"""Time each query form on a local cluster, with or without an index of adjacent word pairs.

Usage: measure.py BINARY DOCUMENTS.jsonl [--pairs] [--copies N]

The product checks a phrase against the records of the documents that have its words. With --pairs,
each pair of adjacent words without a stop word is also imported as a label, and phrases use those
labels. `journal/phrases.md` has the results.
"""

import argparse
import http.client
import itertools
import json
import os
import random
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

STOP_WORD = re.compile(
    "a|an|and|are|as|at|be|but|by|for|if|in|into|is|it|no|not|of|on|or|such|that|the|their|then"
    "|there|these|they|this|to|was|will|with"
)
QUERY_COUNT = 100

Json = dict[str, Any]


def split_words(text: str) -> list[str]:
    return re.findall(r"[^\W_]+", text.lower())


def list_pairs(words: list[str]) -> list[str]:
    pairs = (pair for pair in itertools.pairwise(words) if not any(map(STOP_WORD.fullmatch, pair)))
    return sorted({f"p:{first}_{second}" for first, second in pairs})


def draw_passages(texts: list[list[str]], length: int) -> Iterator[list[str]]:
    """Yield passages that neither start nor end with a stop word or a short word."""
    generator = random.Random(length)
    while True:
        words = generator.choice(texts)
        start = generator.randrange(len(words) - length)
        passage = words[start : start + length]
        if not any(
            len(word) < 5 or STOP_WORD.fullmatch(word) for word in (passage[0], passage[-1])
        ):
            yield passage


def build_searches(texts: list[list[str]], has_pairs: bool) -> dict[str, list[Json]]:
    def draw_sample(length: int) -> Iterator[list[str]]:
        return itertools.islice(draw_passages(texts, length), QUERY_COUNT)

    def build_phrase(words: list[str]) -> Json:
        pairs = list_pairs(words)[:24] if has_pairs else []
        query = None if pairs and len(words) == 2 else '"' + " ".join(words) + '"'
        return {"keywords": pairs, "query": query}

    return {
        "three words": [{"query": " ".join(words)} for words in draw_sample(3)],
        "phrase of 2": [build_phrase(words) for words in draw_sample(2)],
        "phrase of 3": [build_phrase(words) for words in draw_sample(3)],
        "phrase of 5": [build_phrase(words) for words in draw_sample(5)],
        "phrase of 150": [build_phrase(words) for words in draw_sample(150)],
        "w/5": [{"query": f"{words[0]} w/5 {words[3]}"} for words in draw_sample(4)],
        "prefix of 5 letters": [{"query": words[0][:5] + "*"} for words in draw_sample(1)],
        "prefix co*": [{"query": "co*"}] * 10,
        "200 alternatives": [{"query": " OR ".join(words)} for words in draw_sample(200)][:10],
        "range of 51 labels": [{"query": "year:1950..2000"}] * 10,
        "date range": [{"query": "date:1950..2000", "sort": "date"}] * 10,
    }


class Cluster:
    """The processes and the gateway that `cluster.json` describes."""

    def __init__(self, description: Json) -> None:
        self.url = description["gateways"][0]["url"]
        self.api_key = Path(description["api_key_file"]).read_text().strip()
        self.processes = description["gateways"] + description["servers"]
        self.connection = http.client.HTTPConnection(urlsplit(self.url).netloc)

    def send_request(self, path: str, body: bytes) -> Json:
        self.connection.request("POST", path, body, {"Authorization": f"Bearer {self.api_key}"})
        response = self.connection.getresponse()
        reply: Json = json.load(response)
        if response.status != 200:
            raise RuntimeError(f"{path} failed: {reply}")
        return reply

    def get_cpu_seconds(self) -> float:
        lines = (Path(f"/proc/{process['pid']}/stat").read_text() for process in self.processes)
        ticks = sum(int(field) for line in lines for field in line.rsplit(")")[-1].split()[11:13])
        return ticks / os.sysconf("SC_CLK_TCK")

    def measure_searches(self, searches: list[Json], options: Json) -> str:
        """Return the median and worst latency, the mean CPU time and the sum of the counts."""
        start_cpu = self.get_cpu_seconds()
        latencies = []
        match_count = 0
        for search in searches:
            start_time = time.perf_counter()
            reply = self.send_request("/v1/search", json.dumps(search | options).encode())
            latencies.append(1000 * (time.perf_counter() - start_time))
            match_count += reply["count"] or len(reply["ids"])
        cpu = 1000 * (self.get_cpu_seconds() - start_cpu) / len(searches)
        median = statistics.median(latencies)
        return f"p50 {median:.1f} max {max(latencies):.0f} cpu {cpu:.1f} ms, {match_count} matches"


def measure_cluster(cluster: Cluster, directory: Path, arguments: argparse.Namespace) -> None:
    documents = [json.loads(line) for line in arguments.documents.read_bytes().splitlines()]
    texts = [split_words(document["text"]) for document in documents]
    for index, (document, words) in enumerate(zip(documents, texts, strict=True)):
        document["keywords"].append(f"date:{1900 + index % 120}-01-01")
        document["keywords"] += list_pairs(words) if arguments.pairs else []
    lines = (
        json.dumps(document | {"id": f"{document['id']}-{copy}"})
        for copy in range(arguments.copies)
        for document in documents
    )
    start_cpu = cluster.get_cpu_seconds()
    cluster.send_request("/v1/import", "\n".join(lines).encode())
    print(f"import: {cluster.get_cpu_seconds() - start_cpu:.1f} CPU seconds")
    sizes = [("segment" in str(path), path.stat().st_size) for path in directory.rglob("*")]
    print(f"segments: {sum(size for is_segment, size in sizes if is_segment) / 1e6:.0f} MB")
    print(f"all files: {sum(size for _, size in sizes) / 1e6:.0f} MB")
    long_texts = [words for words in texts if len(words) > 300]
    for name, searches in build_searches(long_texts, arguments.pairs).items():
        page = cluster.measure_searches(searches, {"limit": 20, "count": False})
        count = cluster.measure_searches(searches, {"limit": 20})
        print(f"{name}: first 20: {page}; with count: {count}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("documents", type=Path)
    parser.add_argument("--pairs", action="store_true")
    parser.add_argument("--copies", type=int, default=1)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        command = [arguments.binary, "local", "--data-dir", name, "--servers", "3", "--port", "0"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as supervisor:
            try:
                assert supervisor.stdout is not None
                supervisor.stdout.readline()
                description = json.loads((directory / "cluster.json").read_text())
                measure_cluster(Cluster(description), directory, arguments)
            finally:
                supervisor.terminate()


if __name__ == "__main__":
    main()
