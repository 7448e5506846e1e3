#!/usr/bin/env python3
"""Run the mix `peak` on five local servers beside background work, and print each second.

The rows are the p99 of searches and of updates and the slowest fsync of a probe, in ms, and the
MB/s that the disk wrote and discarded. The worst seconds follow, with the threads that were in
uninterruptible sleep. See journal/decisions/resources/background-pacing.md.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))
from benchmark_archive import run_cluster

SECTORS_PER_MEBIBYTE = 2048


class Trace:
    """What the disk and the threads of a cluster did in each Unix second."""

    def __init__(self, directory: Path, process_ids: list[int]) -> None:
        """Prepare to trace `process_ids`, and the disk of `directory`."""
        self.directory, self.process_ids = directory, process_ids
        self.stop = threading.Event()
        self.sync_milliseconds: dict[int, float] = defaultdict(float)
        self.sectors: dict[int, tuple[int, int]] = {}
        self.sleeps: dict[int, Counter[str]] = defaultdict(Counter)

    def probe_syncs(self) -> None:
        """Overwrite and fsync one block every 10 ms."""
        with (self.directory / "probe").open("wb", buffering=0) as file:
            while not self.stop.wait(0.01):
                start_time = time.time()
                os.pwrite(file.fileno(), bytes(600), 0)
                os.fdatasync(file.fileno())
                second, milliseconds = int(start_time), (time.time() - start_time) * 1e3
                self.sync_milliseconds[second] = max(self.sync_milliseconds[second], milliseconds)

    def sample_threads(self) -> None:
        """Record the disk's counters and the sleeping threads every 40 ms."""
        device = self.directory.stat().st_dev
        counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        while not self.stop.wait(0.04):
            second, fields = int(time.time()), counters.read_text().split()
            self.sectors.setdefault(second, (int(fields[6]), int(fields[13])))
            for process_id in self.process_ids:
                for task in Path(f"/proc/{process_id}/task").iterdir():
                    try:
                        name, state = (task / "stat").read_text().split("(")[1].split(") ")
                        if state.startswith("D"):
                            self.sleeps[second][f"{name}:{(task / 'wchan').read_text()}"] += 1
                    except OSError:
                        continue

    def get_rate(self, second: int, index: int) -> float:
        """Return the MiB written (`index` 0) or discarded (1) in `second`."""
        if second not in self.sectors or second + 1 not in self.sectors:
            return 0
        sector_count = self.sectors[second + 1][index] - self.sectors[second][index]
        return sector_count / SECTORS_PER_MEBIBYTE


def run_work(arguments: argparse.Namespace, work: str, cluster: Path) -> None:
    """Start `work` and wait for its end."""
    if work != "refill":
        subprocess.run([arguments.binary, work], stdout=sys.stderr, check=True)
        return
    for directory in sorted(cluster.rglob("files"))[:2]:
        shutil.rmtree(directory)
    time.sleep(5)
    command = [arguments.binary, "status", "--json"]
    while any(json.loads(subprocess.check_output(command))["repairs"].values()):
        time.sleep(1)


def trace_work(arguments: argparse.Namespace, work: str, cluster: Path) -> None:
    """Print the figures of --duration seconds beside `work`, which may be `none`."""
    manifest = json.loads((cluster / "cluster.json").read_text())
    trace = Trace(cluster, [child["pid"] for child in manifest["gateways"] + manifest["servers"]])
    threads = [threading.Thread(target=task) for task in (trace.probe_syncs, trace.sample_threads)]
    for thread in threads:
        thread.start()
    report = cluster.with_suffix(".json")
    duration = 5 if work == "none" else arguments.duration
    options = f"run --mix=peak --rate=3000 --seed=1 --duration={duration} --report={report}"
    with subprocess.Popen([arguments.binary, "bench", *options.split()], stdout=sys.stderr):
        time.sleep(2)
        start_time = time.monotonic()
        if work != "none":
            run_work(arguments, work, cluster)
        work_seconds = time.monotonic() - start_time
    trace.stop.set()
    for thread in threads:
        thread.join()

    measurements = json.loads(report.read_text())["steps"][0]["measurements"]
    figures = "{search[p50_ms]:.1f}/{search[p99_ms]:.1f} {update[p50_ms]:.1f}/{update[p99_ms]:.1f}"
    error_count = sum(group["count"] for group in measurements["errors"].values())
    print(f"{work} {work_seconds:.0f}s", figures.format(**measurements["latencies"]), error_count)
    timeline = {int(second): kinds for second, kinds in measurements["timeline"].items()}

    def get_p99(second: int, kind: str) -> float:
        return float(timeline[second].get(kind, {}).get("p99_ms", 0))

    rows = {
        "search": [get_p99(second, "search") for second in timeline],
        "update": [get_p99(second, "update") for second in timeline],
        "fsync": [trace.sync_milliseconds[second] for second in timeline],
        "written": [trace.get_rate(second, 0) for second in timeline],
        "discarded": [trace.get_rate(second, 1) for second in timeline],
    }
    for name, values in rows.items():
        print(name, *(f"{value:.0f}" for value in values))
    for second in sorted(timeline, key=lambda second: -get_p99(second, "search"))[:3]:
        print(second - min(timeline), trace.sleeps[second].most_common(5))


def main() -> None:
    """Load a new cluster, and trace each kind of work on it."""
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("works", nargs="+", choices=["none", "compact", "verify", "refill"])
    add_option("--binary", default="target/release/sealdex")
    add_option("--directory", type=Path, required=True, help="created, and deleted at the end")
    add_option("--documents", type=int, default=1_000_000)
    add_option("--duration", type=float, default=60, help="seconds of load beside each work")
    add_option("--link-rate", help="limits loopback, such as 1gbit. Run under `unshare --net`")
    arguments = parser.parse_args(namespace=argparse.Namespace(servers=5, gateways=1))
    if arguments.link_rate and Path("/proc/net/dev").read_text().count(":") > 1:
        parser.error("--link-rate needs a network namespace with only loopback")
    arguments.directory.mkdir()
    cluster = arguments.directory / "cluster"
    os.environ["SEALDEX_CLUSTER_DIR"] = str(cluster)
    if arguments.link_rate:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with run_cluster(arguments, cluster):
        options = f"load --documents={arguments.documents} --wait-for-merges --seed=1"
        subprocess.run([arguments.binary, "bench", *options.split()], stdout=sys.stderr, check=True)
    os.sync()
    if arguments.link_rate:
        options = f"qdisc add dev lo root tbf rate {arguments.link_rate} burst 256k latency 500ms"
        subprocess.run(["tc", *options.split()], check=True)
    with run_cluster(arguments, cluster):
        for work in arguments.works:
            trace_work(arguments, work, cluster)
    shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
