#!/usr/bin/env python3
"""Print this machine's cumulative counters as one JSON line a second, for `build_table.py`."""

import argparse
import collections
import contextlib
import json
import os
import re
import shutil
import ssl
import sys
import threading
import time
import urllib.request
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
METRICS_INTERVAL_SECONDS = 5


def read_machine_counters(interface: str, data_directory: Path) -> dict[str, float]:
    """Return the CPU, pressure, disk and network counters of the whole machine."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {
        f"cpu_{state}": int(ticks[i]) / TICKS_PER_SECOND for i, state in enumerate(CPU_STATES)
    }
    for path in Path("/proc/pressure").glob("*"):
        microseconds = re.findall(r"total=(\d+)", path.read_text())[0]
        counters[f"pressure_{path.name}"] = round(int(microseconds) / 1e6, 3)
    devices = [path / "stat" for path in Path("/sys/block").iterdir() if (path / "device").exists()]
    disks = [[int(field) for field in path.read_text().split()] for path in devices]
    network = Path("/sys/class/net") / interface / "statistics"
    return counters | {
        "disk_reads": sum(disk[0] for disk in disks),
        "disk_read_bytes": sum(disk[2] for disk in disks) * SECTOR_BYTES,
        "disk_written_bytes": sum(disk[6] for disk in disks) * SECTOR_BYTES,
        "disk_busy": max(disk[9] for disk in disks) / 1e3,
        "disk_used_bytes": shutil.disk_usage(data_directory).used,
        "sent_bytes": int((network / "tx_bytes").read_text()),
        "received_bytes": int((network / "rx_bytes").read_text()),
    }


class ProcessCounters:
    """The CPU seconds of the processes with one name, in all and by thread name."""

    def __init__(self, process_name: str) -> None:
        """Count the processes whose command name starts with `process_name`."""
        self.process_name = process_name
        self.previous_ticks: dict[Path, int] = {}
        self.total_ticks: collections.Counter[str] = collections.Counter()

    def read_counters(self) -> dict[str, float]:
        """Return the totals so far, which include processes and threads that have exited."""
        memory_bytes = 0
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (process / "comm").read_text().startswith(self.process_name):
                    pages = int((process / "statm").read_text().split()[1])
                    memory_bytes += pages * os.sysconf("SC_PAGE_SIZE")
                    self.add_ticks(process / "stat", "process_cpu")
                    for path in process.glob("task/*/stat"):
                        self.add_ticks(path, None)
        seconds = {name: ticks / TICKS_PER_SECOND for name, ticks in self.total_ticks.items()}
        return seconds | {"memory_bytes": memory_bytes}

    def add_ticks(self, path: Path, counter: str | None) -> None:
        """Add the new ticks in the stat file `path` to `counter`, or to its thread name's."""
        name, _, rest = path.read_text().partition("(")[2].rpartition(")")
        ticks = sum(map(int, rest.split()[11:13]))
        if increase := ticks - self.previous_ticks.get(path, 0):
            self.total_ticks[counter or f"thread_{name.rstrip('-0123456789')}"] += increase
        self.previous_ticks[path] = ticks


def follow_metrics(url: str, metrics: dict[str, float]) -> None:
    """Keep the unlabeled counters and the merge gauges of a gateway up to date in `metrics`."""
    headers = {"Authorization": f"Bearer {os.environ['SEALDEX_API_KEY']}"}
    request = urllib.request.Request(f"{url}/metrics", headers=headers)
    context = ssl.create_default_context(cafile=os.environ.get("SEALDEX_CA_FILE"))
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    pattern = r"^sealdex_(\w+_total|segment_count|pending_merges|tail_operations) (\S+)$"
    while True:
        try:
            with urllib.request.urlopen(request, timeout=30, context=context) as reply:
                values = re.findall(pattern, reply.read().decode(), re.MULTILINE)
            metrics.update({name: float(value) for name, value in values})
        except OSError as error:
            print(f"GET {url}/metrics failed: {error}", file=sys.stderr)
        time.sleep(METRICS_INTERVAL_SECONDS)


def main() -> None:
    """Sample until the process is terminated."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", required=True, help="network interface of the cluster")
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--process-name", default="sealdex")
    parser.add_argument(
        "--gateway-url", help="needs SEALDEX_API_KEY, and SEALDEX_CA_FILE for HTTPS"
    )
    arguments = parser.parse_args()
    metrics: dict[str, float] = {}
    if url := arguments.gateway_url:
        threading.Thread(target=follow_metrics, args=(url, metrics), daemon=True).start()
    processes = ProcessCounters(arguments.process_name)
    while True:
        sample = {"time": round(time.time(), 2)} | metrics | processes.read_counters()
        sample |= read_machine_counters(arguments.interface, arguments.data_directory)
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
