#!/usr/bin/env python3
"""Compare the goodput at three times capacity with the peak, for a cluster on a few cores.

The generator gets the other cores. See journal/decisions/resources/refusal-rate.md.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))
import benchmark_archive

MEASURED_SECONDS = 4


def count_responses(request: urllib.request.Request) -> tuple[float, float, float]:
    """Return the time, and the searches that the gateway has answered and refused until then."""
    with urllib.request.urlopen(request, timeout=30) as response:
        lines = re.findall(
            r'seconds_count\{(.*"search_documents".*)\} (\S+)', response.read().decode()
        )
    answered, refused = (
        sum(float(count) for labels, count in lines if f'"{status}"' in labels)
        for status in (200, 429)
    )
    return time.monotonic(), answered, refused


def measure_rates(
    binary: str, request: urllib.request.Request, options: str, warmup_seconds: int
) -> tuple[float, float]:
    """Return the answers and the refusals a second under the load of `options`."""
    command = f"bench run --mix firm --duration 60 --check-fraction 0.01 {options}"
    with subprocess.Popen([binary, *command.split()], stdout=subprocess.DEVNULL) as generator:
        try:
            time.sleep(warmup_seconds)
            before = count_responses(request)
            time.sleep(MEASURED_SECONDS)
            after = count_responses(request)
        finally:
            generator.kill()
    seconds, answered, refused = (new - old for old, new in zip(before, after, strict=True))
    return answered / seconds, refused / seconds


def main() -> None:
    """Start a cluster, and print a line for each number of connections."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/sealdex")
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--connections", type=int, nargs="+", default=[9000])
    parser.set_defaults(servers=5, gateways=1, seed=1, generator=None)
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[: arguments.cores])
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as parent,
        benchmark_archive.run_cluster(arguments, directory := Path(parent) / "cluster"),
    ):
        os.sched_setaffinity(0, cores[arguments.cores + 1 :])
        os.environ.pop("SEALDEX_URL", None)
        os.environ["SEALDEX_CLUSTER_DIR"] = str(directory)
        command = "load --documents 100000 --wait-for-merges"
        benchmark_archive.run_bench(arguments, command, directory / "import.json")
        manifest = json.loads((directory / "cluster.json").read_text())
        api_key = Path(manifest["api_key_file"]).read_text().strip()
        headers = {"Authorization": f"Bearer {api_key}"}
        request = urllib.request.Request(f"{manifest['gateways'][0]['url']}/metrics", None, headers)
        peak, _ = measure_rates(arguments.binary, request, "--concurrency 256", 2)
        for count in arguments.connections:
            options = f"--rate {3 * peak} --connections {count}"
            goodput, refusals = measure_rates(arguments.binary, request, options, 9)
            print(
                f"goodput with {count} connections: {goodput / peak:.0%} of {peak:.0f} a second,"
                f" {refusals:.0f} refusals a second"
            )


if __name__ == "__main__":
    main()
