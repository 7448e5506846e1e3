#!/usr/bin/env python3
"""Estimates the cost of a `day` search at 50,000,000 documents on 40 servers, on one Linux machine.

Forty servers hold at least 16 segments in three copies, which is over 100 GB at full size. So
three local clusters are measured, one after another, with every answer checked:

  base       1 server with one segment of 781,250 documents, about 3 GB
  segments   1 server with --segments of them
  fan-out    40 servers with 16 small segments, 2 gateways and 800 updates a second

The estimate is fan-out + (segments - base) * 64 / (--segments - 1). Calls are those of fan-out.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

DOCUMENTS_PER_SEGMENT = 781_250
FULL_SEGMENT_COUNT = 64

Settings = dict[str, Any]
Cost = dict[str, float]


@dataclass
class Shape:
    document_count: int
    server_count: int = 1
    gateway_count: int = 1
    update_rate: int = 0


@contextlib.contextmanager
def start_cluster(binary: Path, directory: Path, shape: Shape) -> Iterator[Settings]:
    """Creates or reopens the cluster in `directory`, and yields its `cluster.json`."""
    options = [f"--servers={shape.server_count}", f"--gateways={shape.gateway_count}", "--port=0"]
    command = [str(binary), "local", f"--data-dir={directory}", "--gateway-threads=8", *options]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            while not (directory / "cluster.json").exists():
                if process.poll() is not None:
                    raise subprocess.CalledProcessError(process.returncode, command)
                time.sleep(0.1)
            yield json.loads((directory / "cluster.json").read_text())
        finally:
            process.terminate()


def configure_gateways(directory: Path, settings: Settings) -> None:
    for path in directory.glob("gateway-*/gateway.json"):
        path.write_text(json.dumps(json.loads(path.read_text()) | settings))


def read_socket_counters(manifest: Settings) -> Cost:
    """Sums the kernel's counters over the connections from the gateways to the servers."""
    peers = " or ".join(f"dst {server['address']}" for server in manifest["servers"])
    lines = subprocess.check_output(["ss", "-tinpHO", peers], text=True).splitlines()
    owners = [f"pid={gateway['pid']}," for gateway in manifest["gateways"]]
    text = " ".join(line for line in lines if any(owner in line for owner in owners))
    return {
        "KB": sum(map(int, re.findall(r"bytes_(?:acked|received):(\d+)", text))) / 1000,
        "packets": sum(map(int, re.findall(r"data_segs_out:(\d+)", text))),
    }


def run_searches(command: list[str], report_path: Path, manifest: Settings) -> Cost:
    samples = {}
    with subprocess.Popen([*command, f"--report={report_path}"]) as process:
        while process.poll() is None:
            time.sleep(1 - time.time() % 1)
            second = round(time.time())
            samples[second] = read_socket_counters(manifest)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    step = json.loads(report_path.read_text())["steps"][0]
    if errors := step["measurements"]["errors"]:
        raise RuntimeError(f"requests failed, so lower --rate or --update-rate: {errors}")
    timeline = step["measurements"]["timeline"]
    start, *_, end = [second for second in sorted(map(int, timeline))[1:] if second in samples]
    search_count = sum(timeline[str(second)]["search"]["count"] for second in range(start, end))
    cost = {
        name: (samples[end][name] - samples[start][name]) / search_count for name in samples[end]
    }
    reported = step["search_cost"]
    return {
        "KB": cost["KB"],
        # A binary without the counter sends about one packet for each call.
        "calls": reported["calls"] or cost["packets"],
        "gateway ms": reported["gateway_cpu_ms"],
        "server ms": reported["server_cpu_ms"],
    }


def measure_shape(arguments: argparse.Namespace, shape: Shape) -> Cost:
    print(shape, flush=True)
    bench = [str(arguments.generator or arguments.binary), "bench"]
    seed = f"--seed={arguments.seed}"
    load = [*bench, "load", seed, f"--documents={shape.document_count}", "--wait-for-merges"]
    run = [*bench, "run", seed, "--mix=day", f"--update-rate={shape.update_rate}"]
    run += [f"--rate={arguments.rate * shape.gateway_count}"]
    run += [f"--duration={arguments.duration}", f"--warmup={arguments.duration / 2}"]
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        os.environ["SEALDEX_CLUSTER_DIR"] = name
        with start_cluster(arguments.binary, directory, shape):
            configure_gateways(directory, arguments.settings)
        with start_cluster(arguments.binary, directory, shape):
            subprocess.run(load + ["--correlated"] * arguments.correlated, check=True)
        configure_gateways(directory, arguments.search_settings)
        with start_cluster(arguments.binary, directory, shape) as manifest:
            run += ["--no-repeats"] * arguments.no_repeats
            return run_searches(run, directory / "report.json", manifest)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary", type=Path, help="the sealdex executable of the clusters")
    parser.add_argument("--generator", type=Path, help="a newer one for `sealdex bench`")
    parser.add_argument("--segments", type=int, choices=[2, 4, 8, 16, 32, 64], default=4)
    parser.add_argument("--duration", type=int, default=20, help="measured seconds of each cluster")
    parser.add_argument("--rate", type=int, default=1500, help="searches a second on each gateway")
    parser.add_argument("--update-rate", type=int, default=800)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--correlated", action="store_true")
    parser.add_argument("--no-repeats", action="store_true")
    parser.add_argument("--no-fan-out", action="store_true", help="measure only the segments")
    parser.add_argument("--settings", type=json.loads, default={}, help="fields of gateway.json")
    parser.add_argument(
        "--search-settings", type=json.loads, default={}, help="the same, set after the import"
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    for name in ["SEALDEX_URL", "SEALDEX_API_KEY", "SEALDEX_CA_FILE"]:
        os.environ.pop(name, None)
    base = measure_shape(arguments, Shape(DOCUMENTS_PER_SEGMENT))
    segments = measure_shape(arguments, Shape(arguments.segments * DOCUMENTS_PER_SEGMENT))
    scale = FULL_SEGMENT_COUNT / (arguments.segments - 1)
    scaled = {name: (segments[name] - base[name]) * scale for name in base} | {"calls": 0}
    rows = {"base": base, "segments": segments, f"{FULL_SEGMENT_COUNT} further segments": scaled}
    if not arguments.no_fan_out:
        shape = Shape(400_000, server_count=40, gateway_count=2, update_rate=arguments.update_rate)
        rows["fan-out"] = measure_shape(arguments, shape)
        rows["estimate"] = {name: rows["fan-out"][name] + scaled[name] for name in base}
    print(f"{'for each search':24}", *(f"{name:>10}" for name in base))
    for label, cost in rows.items():
        print(f"{label:24}", *(f"{value:10.3f}" for value in cost.values()))


if __name__ == "__main__":
    main()
