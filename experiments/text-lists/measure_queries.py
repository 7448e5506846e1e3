"""Measure the bytes, calls and CPU time of each query form on a local cluster.

Usage: measure.py BINARY DOCUMENTS.jsonl [--generate COUNT] [--servers COUNT]

With --generate, the corpus is that of the benchmark's text mix.
With one server, each call is a round.
"""

import argparse
import http.client
import itertools
import json
import os
import random
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

QUERY_COUNT = 200
# Each form stops after this long.
MAX_FORM_SECONDS = 10
COUNTERS = ("calls", "sent_bytes", "received_bytes")

Json = dict[str, Any]


def split_words(text: str) -> list[str]:
    return re.findall(r"[^\W_]+", text.lower())


def draw_passages(texts: list[list[str]], length: int) -> Iterator[list[str]]:
    """Yield passages that neither start nor end with a short word."""
    generator = random.Random(length)
    while True:
        words = generator.choice(texts)
        start = generator.randrange(len(words) - length)
        passage = words[start : start + length]
        if len(passage[0]) >= 5 and len(passage[-1]) >= 4:
            yield passage


def build_searches(texts: list[list[str]]) -> dict[str, list[Json]]:
    def draw_sample(length: int) -> Iterator[list[str]]:
        return itertools.islice(draw_passages(texts, length), QUERY_COUNT)

    def quote_words(words: list[str]) -> str:
        return '"' + " ".join(words) + '"'

    single_words = draw_passages(texts, 1)
    unrelated = [[next(single_words)[0] for _ in range(3)] for _ in range(QUERY_COUNT)]
    queries = {
        "three words": [
            " ".join(quote_words([word]) for word in words) for words in draw_sample(3)
        ],
        **{f"phrase of {n}": list(map(quote_words, draw_sample(n))) for n in (2, 3, 5, 150)},
        "phrase without a match": list(map(quote_words, unrelated)),
        "w/5": [f"{words[0]} w/5 {words[3]}" for words in draw_sample(4)],
        "w/5, unrelated": [f"{words[0]} w/5 {words[1]}" for words in unrelated],
        "w/5 of prefixes": [f"{words[0][:7]}* w/5 {words[3][:7]}*" for words in draw_sample(4)],
        "prefix of 5 letters": [words[0][:5] + "*" for words in draw_sample(1)],
    }
    proximities = ("the w/5 of", "court w/5 state", "court w/5 federal", "the w/5 contract")
    for query in ("co*", "indemnif*", '"of the"', '"of the united states"', *proximities):
        queries[query] = [query] * 20
    searches = {name: [{"query": query} for query in sample] for name, sample in queries.items()}
    searches["phrase of 3, by date"] = [
        search | {"sort": "date"} for search in searches["phrase of 3"]
    ]
    return searches


class Cluster:
    """The processes and the gateway that `cluster.json` describes."""

    def __init__(self, description: Json) -> None:
        self.url = description["gateways"][0]["url"]
        self.api_key = Path(description["api_key_file"]).read_text().strip()
        self.processes = description["gateways"] + description["servers"]
        self.connection = http.client.HTTPConnection(urlsplit(self.url).netloc)

    def send_request(self, method: str, path: str, body: bytes | None = None) -> bytes:
        self.connection.request(method, path, body, {"Authorization": f"Bearer {self.api_key}"})
        response = self.connection.getresponse()
        reply = response.read()
        if response.status != 200:
            raise RuntimeError(f"{path} failed: {reply!r}")
        return reply

    def read_counters(self) -> list[float]:
        """Return the values of COUNTERS, and the CPU seconds."""
        lines = self.send_request("GET", "/metrics").decode().splitlines()
        metrics = dict(line.rsplit(" ", 1) for line in lines if line)
        values = [float(metrics[f"sealdex_server_{name}_total"]) for name in COUNTERS]
        return [*values, self.get_cpu_seconds()]

    def get_cpu_seconds(self) -> float:
        lines = (Path(f"/proc/{process['pid']}/stat").read_text() for process in self.processes)
        ticks = sum(int(field) for line in lines for field in line.rsplit(")")[-1].split()[11:13])
        return ticks / os.sysconf("SC_CLK_TCK")

    def measure_searches(self, searches: list[Json], options: Json) -> str:
        """Return the mean cost of a search, the number of refusals and the sum of the counts."""
        start_counters = self.read_counters()
        deadline = time.monotonic() + MAX_FORM_SECONDS
        counts: list[int | None] = []
        for search in itertools.takewhile(lambda _: time.monotonic() < deadline, searches):
            try:
                body = json.dumps(search | options).encode()
                reply = json.loads(self.send_request("POST", "/v1/search", body))
                counts.append(reply["count"] or len(reply["ids"]))
            except RuntimeError:
                counts.append(None)
        counters = zip(start_counters, self.read_counters(), strict=True)
        calls, sent, received, cpu = ((end - start) / len(counts) for start, end in counters)
        return (
            f"{(sent + received) / 1000:.1f} KB, {calls:.1f} calls, {1000 * cpu:.1f} CPU ms "
            f"({len(counts)} sent, {counts.count(None)} failed, {sum(filter(None, counts))} hits)"
        )


def count_text_bytes(segment: Path) -> float:
    """Return the size of the text blocks with their checksums, from the header."""
    with segment.open("rb") as file:
        header = file.read(52)
    block_bytes = 256 * 64 / 60 if header[8] == 8 else 512
    return int.from_bytes(header[-4:], "little") * block_bytes


def load_documents(cluster: Cluster, directory: Path, arguments: argparse.Namespace) -> None:
    if arguments.generate:
        command = [arguments.binary, "bench", "load", "--text-file", arguments.documents]
        command += ["--documents", arguments.generate, "--wait-for-merges"]
        environment = os.environ | {"SEALDEX_CLUSTER_DIR": str(directory)}
        subprocess.run(command, env=environment, check=True)
    else:
        cluster.send_request("POST", "/v1/import", arguments.documents.read_bytes())
    status = Path(f"/proc/{cluster.processes[0]['pid']}/status").read_text()
    peak_mebibytes = int(status.split("VmHWM:")[1].split()[0]) >> 10
    paths = [path for path in directory.rglob("*") if "segment" in str(path) and path.is_file()]
    print(
        f"import: {cluster.get_cpu_seconds():.1f} CPU seconds, gateway peak {peak_mebibytes} MiB, "
        f"{len(paths)} segment files of {sum(path.stat().st_size for path in paths) / 1e6:.1f} MB, "
        f"text lists {sum(map(count_text_bytes, paths)) / 1e6:.1f} MB"
    )


def measure_cluster(cluster: Cluster, directory: Path, arguments: argparse.Namespace) -> None:
    lines = arguments.documents.read_bytes().splitlines()
    texts = [split_words(json.loads(line)["text"]) for line in lines]
    print(f"{arguments.documents} has {sum(map(len, texts))} tokens")
    searches_by_form = build_searches([words for words in texts if len(words) > 300])
    load_documents(cluster, directory, arguments)
    cluster.measure_searches([{"query": "warm*"}], {"limit": 0})
    for name, searches in searches_by_form.items():
        page = cluster.measure_searches(searches, {"limit": 20, "count": False})
        count = cluster.measure_searches(searches, {"limit": 20})
        print(f"{name}: first 20: {page}; with count: {count}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("documents", type=Path)
    parser.add_argument("--generate")
    parser.add_argument("--servers", default="1")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        command = [arguments.binary, "local", "--data-dir", name, "--port", "0"]
        command += ["--servers", arguments.servers]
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
