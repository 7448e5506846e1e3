#!/usr/bin/env python3
"""Send text updates to a temporary local cluster, and print what each one costs.

With --trace, it also counts one follower's file operations by cause, which needs strace.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

WARMUP_SECONDS = 2
TRACE_SECONDS = 4
SAMPLE_SECONDS = 10
TRACED_CALLS = "openat,write,pwrite64,pread64,preadv2,fsync,fdatasync,unlink"
SMALL_FRAGMENT_BYTES = 64 << 10
# The first pattern that a path matches names its cause.
CAUSES = {
    r"\.pages": "page file",
    r"\.fragment": "fragment file",
    r"\.(segment|partial)": "segment",
    r"/files$": "directory",
    r"/log/wal": "write-ahead log",
    r"/log": "snapshot, marker",
}


def parse_arguments() -> argparse.Namespace:
    """Return the command line's options."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_option = parser.add_argument
    add_option("--binary", default="target/release/sealdex", help="runs the cluster")
    add_option("--servers", type=int, default=40, help="number of servers")
    add_option("--gateways", type=int, default=2, help="number of gateways")
    add_option("--documents", type=int, default=20_000, help="texts to import first")
    add_option("--rate", type=int, default=10, help="searches a second")
    add_option("--update-rate", type=int, default=500, help="updates a second")
    add_option("--delay", type=int, default=30, help="seconds of load until files are deleted")
    add_option("--duration", type=int, default=20, help="measured seconds after --delay")
    add_option("--idle-duration", type=int, default=0, help="seconds of searches alone, first")
    add_option("--directory", type=Path, help="parent of the cluster's temporary directory")
    add_option("--trace", action="store_true", help="count file operations afterwards")
    return parser.parse_args()


def read_counters(manifest: dict[str, Any], directory: Path) -> Counter[str]:
    """Return the CPU time of each role, and the requests of the disk under `directory`."""
    counters: Counter[str] = Counter()
    for role in ("servers", "gateways"):
        for node in manifest[role]:
            fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
            tick_microseconds = 1_000_000 // os.sysconf("SC_CLK_TCK")
            counters[f"{role} user µs"] += int(fields[11]) * tick_microseconds
            counters[f"{role} kernel µs"] += int(fields[12]) * tick_microseconds
    device = directory.stat().st_dev
    disk_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if disk_path.exists():
        values = list(map(int, disk_path.read_text().split()))
        counters.update(
            {"disk writes": values[4], "disk bytes": 512 * values[6], "discards": values[11]}
        )
    return counters


def trace_server(process_id: int, directory: Path) -> Counter[tuple[str, str]]:
    """Return the number of calls, and the written bytes, by cause and call."""
    command = ["timeout", str(TRACE_SECONDS), "strace", "-ffyqq", "-s0", f"-e{TRACED_CALLS}"]
    subprocess.run([*command, f"-o{directory / 'trace'}", f"-p{process_id}"])
    counts: Counter[tuple[str, str]] = Counter()
    for line in "".join(path.read_text() for path in directory.glob("trace.*")).splitlines():
        match = re.match(r'(\w+)\((?:AT_FDCWD\S* |\d+)?[<"]([^>"]*).* = (\d+)', line)
        causes = [
            name for pattern, name in CAUSES.items() if match and re.search(pattern, match[2])
        ]
        if match and causes:
            call = "create" if "O_EXCL" in line else match[1]
            counts[causes[0], call] += 1
            if "write" in call:
                is_large = causes[0] == "fragment file" and int(match[3]) > SMALL_FRAGMENT_BYTES
                counts["large " * is_large + causes[0], "bytes"] += int(match[3])
    return counts


def sample_backlog(binary: str, seconds: int) -> list[str]:
    """Wait for `seconds`, and return the unsealed updates, segments and due merges meanwhile."""
    samples, deadline = [], time.monotonic() + seconds
    while deadline - time.monotonic() > SAMPLE_SECONDS + 1:
        time.sleep(SAMPLE_SECONDS)
        status = json.loads(
            subprocess.run([binary, "status", "--json"], capture_output=True).stdout
        )
        samples.append("{tail_operations}/{segment_count}/{pending_merges}".format(**status))
    time.sleep(max(0, deadline - time.monotonic()))
    return samples


def print_latencies(report_path: Path) -> None:
    """Print the latencies, errors and wrong answers in a report of `bench run`."""
    report = json.loads(report_path.read_text())
    measurements = report["steps"][0]["measurements"]
    for kind, times in measurements["latencies"].items():
        if kind in ("search", "update"):
            print(f"{kind} p50 / p99: {times['p50_ms']:.1f} / {times['p99_ms']:.1f} ms", end=", ")
    errors = sum(group["count"] for group in measurements["errors"].values())
    print(errors, "errors, {wrong_answers} of {checked_answers} wrong".format(**report["check"]))


def print_task_times(manifest: dict[str, Any]) -> None:
    """Print how long the seals and merges in the gateways' logs took."""
    logs = "".join(Path(gateway["log_file"]).read_text() for gateway in manifest["gateways"])
    tasks = re.findall(r'finished.*task="(seal|merge)".*elapsed=([\d.]+)(m?)s', logs)
    for name in ("seal", "merge"):
        times = [float(value) / 1000 ** len(unit) for task, value, unit in tasks if task == name]
        print(f"{len(times)} {name}s: {sum(times):.1f} s, longest {max(times, default=0):.1f}")


def measure_cluster(arguments: argparse.Namespace, directory: Path) -> None:
    """Load the running cluster in `directory`, and print the figures."""
    manifest = json.loads((directory / "cluster.json").read_text())
    os.environ["SEALDEX_CLUSTER_DIR"] = str(directory)
    bench, report_path = [arguments.binary, "bench"], directory / "run.json"
    load = f"load --archive --documents {arguments.documents} --wait-for-merges"
    subprocess.run([*bench, *load.split()], check=True, capture_output=True)
    bench += f"run --mix archive --rate {arguments.rate} --connections 2048".split()
    bench += [f"--report={report_path}"]
    if arguments.idle_duration:
        options = ["--update-rate=0", f"--duration={arguments.idle_duration}"]
        subprocess.run([*bench, *options], check=True, capture_output=True)
        print_latencies(report_path)
    duration = arguments.delay + arguments.duration + (TRACE_SECONDS + 1) * arguments.trace
    options = [f"--update-rate={arguments.update_rate}", f"--duration={duration}"]
    with subprocess.Popen([*bench, *options], stdout=subprocess.DEVNULL):
        samples = sample_backlog(arguments.binary, WARMUP_SECONDS + arguments.delay)
        start = read_counters(manifest, directory)
        time.sleep(arguments.duration)
        end = read_counters(manifest, directory)
        if arguments.trace:
            counts = trace_server(manifest["servers"][-1]["pid"], directory)
            for (cause, call), count in sorted(counts.items()):
                print(f"one server, a second: {cause}: {call} {count / TRACE_SECONDS:.0f}")
    update_count = arguments.update_rate * arguments.duration
    costs = [f"{name} {(end[name] - start[name]) / update_count:.1f}" for name in end]
    print("for each update:", ", ".join(costs))
    print("tail/segments/due merges:", *samples)
    print_latencies(report_path)
    print_task_times(manifest)


def main() -> None:
    """Run the measurement that the command line describes."""
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as parent:
        directory = Path(parent) / "cluster"
        command = [arguments.binary, "local", f"--data-dir={directory}", "--port=0"]
        command += [f"--servers={arguments.servers}", f"--gateways={arguments.gateways}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                while not (directory / "cluster.json").exists() and process.poll() is None:
                    time.sleep(0.1)
                measure_cluster(arguments, directory)
            finally:
                process.terminate()


if __name__ == "__main__":
    main()
