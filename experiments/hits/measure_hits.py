#!/usr/bin/env python3
"""Time searches with 20 hits and excerpts on a temporary cluster, for texts, DOCX files and scans.

CONTRACTS is a directory of text files, such as those of CUAD. Every hit must have a marked match.
"""

import argparse
import contextlib
import http.client
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from xml.sax.saxutils import escape

SCAN_PATH = Path(__file__).parents[2] / "crates/sealdex-extract/tests/fixtures/scan.pdf"
HIT_COUNT = 20
REPEAT_COUNT = 15
# Each long file joins this many contracts, which gives about 500 pages.
CONTRACTS_PER_LONG_FILE = 20
QUERIES = [
    '"force majeure"',
    "terminate notice days",
    "indemn* negligence",
    "assign w/10 consent",
    '"in the event of"',
    "agreement",
]
CONTENT_TYPES = (
    '<Types xmlns="http://schemas.openxmlformats.org/package/2006/content-types">'
    '<Override PartName="/word/document.xml" ContentType="application/'
    'vnd.openxmlformats-officedocument.wordprocessingml.document.main+xml"/></Types>'
)


def write_docx(path: Path, text: str) -> None:
    """Write a DOCX file with a paragraph for each line of `text`."""
    lines = ("".join(filter(str.isprintable, line)) for line in text.splitlines())
    body = "".join(f"<w:p><w:r><w:t>{escape(line)}</w:t></w:r></w:p>" for line in lines)
    namespace = "http://schemas.openxmlformats.org/wordprocessingml/2006/main"
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("[Content_Types].xml", CONTENT_TYPES)
        document = f'<w:document xmlns:w="{namespace}"><w:body>{body}</w:body></w:document>'
        archive.writestr("word/document.xml", document)


def write_files(contracts: Path, directory: Path) -> None:
    """Write one subdirectory of `directory` for each kind of file."""
    texts = [path.read_text() for path in sorted(contracts.iterdir())]
    for kind in ("short", "docx", "long", "scan"):
        (directory / kind).mkdir()
    for index, text in enumerate(texts):
        write_docx(directory / f"docx/{index}.docx", text)
        for start in range(0, min(len(text), 60_000), 20_000):
            (directory / f"short/{index}-{start}.txt").write_text(text[start : start + 6000])
    for start in range(0, len(texts), CONTRACTS_PER_LONG_FILE):
        joined = "\n".join(texts[start : start + CONTRACTS_PER_LONG_FILE])
        write_docx(directory / f"long/{start}.docx", joined)
    for index in range(HIT_COUNT):
        (directory / f"scan/{index}.pdf").write_bytes(SCAN_PATH.read_bytes() + b"\n" * index)


def read_cpu_seconds(process_ids: list[int]) -> float:
    """Return the CPU time of all threads that the processes have had."""
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2] for pid in process_ids]
    ticks = sum(int(value) for stat in stats for value in stat.split()[11:13])
    return ticks / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def run_cluster(binary: str, directory: Path, server_count: int) -> Iterator[list[int]]:
    """Start a cluster in `directory`, select it in the environment, and yield its process IDs."""
    command = [binary, "local", "--data-dir=cluster", "--port=0", f"--servers={server_count}"]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL) as process:
        try:
            while not (directory / "cluster/cluster.json").exists() and process.poll() is None:
                time.sleep(0.1)
            manifest = json.loads((directory / "cluster/cluster.json").read_text())
            os.environ["SEALDEX_URL"] = manifest["gateways"][0]["url"]
            os.environ["SEALDEX_API_KEY"] = Path(manifest["api_key_file"]).read_text().strip()
            yield [member["pid"] for member in manifest["gateways"] + manifest["servers"]]
        finally:
            process.terminate()


def open_connection() -> http.client.HTTPConnection:
    """Connect to the gateway of the environment."""
    return http.client.HTTPConnection(os.environ["SEALDEX_URL"].removeprefix("http://"))


def send_search(connection: http.client.HTTPConnection, body: dict[str, Any]) -> bytes:
    """Return the reply to the search `body`, or exit if it fails."""
    headers = {"Authorization": f"Bearer {os.environ['SEALDEX_API_KEY']}"}
    connection.request("POST", "/v1/search", json.dumps(body), headers)
    response = connection.getresponse()
    if response.status != http.HTTPStatus.OK:
        sys.exit(f"{body}: {response.read()!r}")
    return response.read()


def measure_kind(process_ids: list[int], kind: str, queries: list[str]) -> str:
    """Return the latencies and the CPU time of `queries` among the files of `kind`."""
    connection = open_connection()
    start_cpu_seconds = read_cpu_seconds(process_ids)
    latencies: dict[str, list[float]] = {query: [] for query in queries}
    for query in queries * REPEAT_COUNT:
        body = {"query": f"kind:{kind} ({query})", "sort": "relevance", "limit": HIT_COUNT}
        body["include"] = ["metadata", "excerpts"]
        start_time = time.perf_counter()
        reply = send_search(connection, body)
        latencies[query].append(1000 * (time.perf_counter() - start_time))
        hits = json.loads(reply)["hits"]
        if len(hits) < HIT_COUNT or any(len(hit["excerpts"][0]) < 3 for hit in hits):
            sys.exit(f"{kind}, {query}: {len(hits)} hits, or one has no marked match")
    cpu_ms = 1000 * (read_cpu_seconds(process_ids) - start_cpu_seconds)
    medians = " ".join(f"{statistics.median(values):.1f}" for values in latencies.values())
    return (
        f"{kind}: median ms by query {medians}, maximum {max(map(max, latencies.values())):.1f}, "
        f"CPU {cpu_ms / len(queries) / REPEAT_COUNT:.1f} ms"
    )


def main() -> None:
    """Load the files into a cluster, and print one line for each kind."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("contracts", type=Path, metavar="CONTRACTS")
    parser.add_argument("--binary", type=Path, default=Path("target/release/sealdex"))
    parser.add_argument("--servers", type=int, default=5)
    arguments = parser.parse_args()
    binary = str(arguments.binary.resolve())
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_files(arguments.contracts, directory)
        kinds = {"short": QUERIES, "docx": QUERIES, "long": QUERIES, "scan": ["thirty days"]}
        with run_cluster(binary, directory, arguments.servers) as process_ids:
            for options in [*(f"add {kind} -k kind:{kind}" for kind in kinds), "compact"]:
                command = [binary, *options.split()]
                subprocess.run(command, cwd=directory, check=True, capture_output=True)
            for kind, queries in kinds.items():
                print(measure_kind(process_ids, kind, queries), flush=True)


if __name__ == "__main__":
    main()
