#!/usr/bin/env python3
"""Measure the CPU time and the context switches of a search, for several builds in turn.

A VARIANT is BINARY[,NAME=VALUE...], with variables for its environment. A STEP has the options of
`sealdex bench run`, which checks every answer. All variants must read the same formats.

A step's figures are searches a second, µs of CPU time in gateways and servers, calls and voluntary
context switches for each search, and the p50 and p99 in ms of searches and of updates.
"""

import argparse
import contextlib
import json
import os
import shlex
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any


@contextlib.contextmanager
def run_cluster(variant: str, directory: Path, server_count: int) -> Iterator[dict[str, Any]]:
    """Start the cluster in `directory`, select it in the environment, and yield its manifest."""
    binary, *variables = variant.split(",")
    environment = os.environ | dict(variable.split("=") for variable in variables)
    command = [binary, "local", f"--data-dir={directory}"]
    if not directory.exists():
        command += ["--port=0", f"--servers={server_count}"]
    manifest_path = directory / "cluster.json"
    manifest_path.unlink(missing_ok=True)
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as process:
        try:
            while not manifest_path.exists() and process.poll() is None:
                time.sleep(0.1)
            manifest = json.loads(manifest_path.read_text())
            os.environ["SEALDEX_URL"] = manifest["gateways"][0]["url"]
            os.environ["SEALDEX_API_KEY"] = Path(manifest["api_key_file"]).read_text().strip()
            yield manifest
        finally:
            process.terminate()


def count_switches(manifest: dict[str, Any]) -> int:
    """Return the voluntary context switches of the threads that the cluster has now."""
    switch_count = 0
    for member in manifest["gateways"] + manifest["servers"]:
        for path in Path(f"/proc/{member['pid']}/task").glob("*/status"):
            with contextlib.suppress(OSError):
                switch_count += int(
                    path.read_text().split("\nvoluntary_ctxt_switches:")[1].split()[0]
                )
    return switch_count


def run_step(binary: str, options: str, manifest: dict[str, Any], report_path: Path) -> str:
    """Run the benchmark with `options`, and return its figures as one line."""
    command = [binary, "bench", "run", *shlex.split(options), f"--report={report_path}"]
    first_switch_count = count_switches(manifest)
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    switch_count = count_switches(manifest) - first_switch_count
    # The switches include those of the warmup, as the answers do.
    answer_count = int(output.rpartition("check: ")[2].split()[0])
    step = json.loads(report_path.read_text())["steps"][0]
    cost, latencies = step["search_cost"], step["measurements"]["latencies"]
    gateway_micros, server_micros = 1000 * cost["gateway_cpu_ms"], 1000 * cost["server_cpu_ms"]
    line = (
        f"{step['searches_per_second']:.0f}/s {gateway_micros:.0f}+{server_micros:.0f}"
        f"={gateway_micros + server_micros:.0f}us {cost['calls'] or 0:.1f}c"
        f" {switch_count / answer_count:.1f}sw"
    )
    for name in ("search", "update"):
        if name in latencies:
            line += f" {latencies[name]['p50_ms']:.1f}/{latencies[name]['p99_ms']:.1f}"
    error_count = sum(latency["errors"] for latency in latencies.values())
    return line + (f" {error_count} ERRORS" if error_count else "")


def main() -> None:
    """Print a line for each variant, with each step's figures."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="+", metavar="VARIANT")
    parser.add_argument("--step", action="append", required=True)
    parser.add_argument("--data-dir", type=Path, required=True, help="loaded if it is missing")
    parser.add_argument("--load", default="", help="the options of `sealdex bench load`")
    parser.add_argument(
        "--generator", help="the binary of the load generator [default: the first one]"
    )
    parser.add_argument("--servers", type=int, default=5)
    parser.add_argument("--rounds", type=int, default=1)
    arguments = parser.parse_args()
    directory = arguments.data_dir
    generator = arguments.generator or arguments.variants[0].split(",")[0]
    if not directory.exists():
        with run_cluster(arguments.variants[0], directory, arguments.servers):
            command = [
                generator,
                "bench",
                "load",
                "--wait-for-merges",
                *shlex.split(arguments.load),
            ]
            subprocess.run(command, check=True, capture_output=True)
    for variant in arguments.variants * arguments.rounds:
        with run_cluster(variant, directory, arguments.servers) as manifest:
            report_path = directory / "report.json"
            lines = [run_step(generator, step, manifest, report_path) for step in arguments.step]
        print(f"{Path(variant).name}:", " | ".join(lines), flush=True)


if __name__ == "__main__":
    main()
