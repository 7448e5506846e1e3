#!/usr/bin/env python3
"""Search an `archive` cluster of one server whose page cache is continually emptied.

The script stands in for a memory limit: five times a second, it evicts every page of the server's
segments that is not locked. It prints what the server read from disk.
It needs Linux 5.10 and root, and rewrites the server's `memory_budget_bytes`.
"""

import argparse
import ctypes
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from pathlib import Path

EVICTION_INTERVAL_SECONDS = 0.2
SYS_PROCESS_MADVISE = 440
MADV_PAGEOUT = 21
# The kernel shortens a range of 2 GiB or more.
MAX_ADVISED_BYTES = 1 << 30
STEPS = {
    "searches": "--update-rate 0 --rate {rate}",
    "few-phrases": "--update-rate 0 --rate {rate} --positional-fraction 0.004",
    "phrases": "--update-rate 0 --rate {rate} --positional-fraction 0.1",
    "updates": "--update-rate 200 --rate {rate} --positional-fraction 0.1",
}


def parse_arguments() -> argparse.Namespace:
    """Return the command line's options."""
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("directory", type=Path, help="of a stopped `sealdex local --servers 1`")
    add_option("--binary", default="target/release/sealdex")
    add_option("--memory-budget-bytes", type=int, help="the server's setting")
    add_option("--no-locks", action="store_true", help="run without the right to lock memory")
    add_option("--cached-bytes", type=int, default=0, help="never evict this start of a segment")
    add_option("--steps", nargs="*", choices=STEPS, default=["searches", "phrases"])
    add_option("--rate", type=int, default=500, help="searches a second")
    add_option("--duration", type=int, default=10, help="seconds of each step")
    add_option("--start-seconds", type=int, default=20, help="before the evictions begin")
    return parser.parse_args()


def evict_files(directory: Path, offset: int) -> None:
    """Evict the pages of the segments from `offset` that no process has mapped."""
    for path in directory.rglob("*.segment"):
        try:
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), offset, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:
            continue


def evict_mappings(process_id: int, offset: int) -> None:
    """Evict the pages of the segments from `offset` that the process has mapped but not locked."""
    syscall, descriptor = ctypes.CDLL(None).syscall, os.pidfd_open(process_id)
    maps = Path(f"/proc/{process_id}/maps").read_text()
    for start, end in re.findall(r"(?m)^(\w+)-(\w+) r--s 0+ .*\.segment$", maps):
        for address in range(
            int(start, 16) + offset // 4096 * 4096, int(end, 16), MAX_ADVISED_BYTES
        ):
            vector = (ctypes.c_size_t * 2)(address, min(MAX_ADVISED_BYTES, int(end, 16) - address))
            syscall(SYS_PROCESS_MADVISE, descriptor, vector, 1, MADV_PAGEOUT, 0)
    os.close(descriptor)


def read_counter(process_id: int, file_name: str, name: str) -> int:
    """Return a number in one of the process's files in /proc."""
    text = Path(f"/proc/{process_id}/{file_name}").read_text()
    return int(re.findall(rf"(?m)^{name}:\s+(\d+)", text)[0])


def run_step(arguments: argparse.Namespace, name: str, process_id: int) -> str:
    """Run the step `name`, and describe its disk reads and latencies."""
    read_bytes = read_counter(process_id, "io", "read_bytes")
    with tempfile.NamedTemporaryFile() as report_file:
        options = STEPS[name].format(rate=arguments.rate).split()
        command = [arguments.binary, "bench", "run", "--mix=archive", "--warmup=0", *options]
        command += [f"--duration={arguments.duration}", f"--report={report_file.name}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        step = json.loads(Path(report_file.name).read_bytes())["steps"][0]
    read_bytes = read_counter(process_id, "io", "read_bytes") - read_bytes
    search_count = step["searches_per_second"] * arguments.duration
    latencies, errors = step["measurements"]["latencies"]["search"], step["measurements"]["errors"]
    return (
        f"{name}: {read_bytes >> 20} MiB read, {read_bytes / search_count / 1024:.1f} KiB a "
        f"search, p50/p99 {latencies['p50_ms']:.1f}/{latencies['p99_ms']:.1f} ms, server CPU "
        f"{step['search_cost']['server_cpu_ms']:.3f} ms, "
        f"{sum(group['count'] for group in errors.values())} errors"
    )


def main() -> None:
    """Run the measurement that the command line describes."""
    arguments = parse_arguments()
    directory = arguments.directory
    os.environ["SEALDEX_CLUSTER_DIR"] = str(directory)
    settings_path = directory / "server-1/server.json"
    settings = json.loads(settings_path.read_text())
    settings.pop("memory_budget_bytes", None)
    if arguments.memory_budget_bytes is not None:
        settings["memory_budget_bytes"] = arguments.memory_budget_bytes
    settings_path.write_text(json.dumps(settings))
    evict_files(directory, 0)
    command = ["setpriv", "--bounding-set=-ipc_lock"] * arguments.no_locks
    command += [arguments.binary, "local", f"--data-dir={directory}", "--port=0"]
    is_finished = threading.Event()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as cluster:
        try:
            time.sleep(arguments.start_seconds)
            process_id = json.loads((directory / "cluster.json").read_text())["servers"][0]["pid"]
            read_bytes = read_counter(process_id, "io", "read_bytes")
            locked_kib = read_counter(process_id, "status", "VmLck")
            print(f"start: {read_bytes >> 20} MiB read, {locked_kib >> 10} MiB locked", flush=True)

            def evict_pages() -> None:
                evict_mappings(process_id, arguments.cached_bytes)
                evict_files(directory, arguments.cached_bytes)

            def evict_continually() -> None:
                while not is_finished.wait(EVICTION_INTERVAL_SECONDS):
                    evict_pages()

            evict_pages()
            threading.Thread(target=evict_continually, daemon=True).start()
            for name in arguments.steps:
                print(run_step(arguments, name, process_id), flush=True)
        finally:
            is_finished.set()
            cluster.terminate()


if __name__ == "__main__":
    main()
