#!/usr/bin/env python3
"""Import a JSONL file into a temporary cluster, and print the time and the busy cores by phase.

`sealdex bench generate` and `sealdex bench load --output` write such files. It needs psutil.
"""

import argparse
import collections
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import psutil

SAMPLE_SECONDS = 0.1


def parse_arguments() -> argparse.Namespace:
    """Return the command line's options."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--binary", default="target/release/sealdex")
    parser.add_argument("--servers", type=int, default=5)
    parser.add_argument("--gateway-cores", default="0-7", help="a list for taskset")
    parser.add_argument("--other-cores", default="8-31", help="of the servers and the client")
    parser.add_argument("--budget-mib", type=int, help="the gateway's memory_budget_bytes")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    return parser.parse_args()


def create_cluster(arguments: argparse.Namespace, directory: Path) -> Any:
    """Create a stopped cluster in `directory`, and return its manifest."""
    command = [arguments.binary, "local", f"--data-dir={directory}", "--port=0", "--gateways=1"]
    command.append(f"--servers={arguments.servers}")
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        while not (directory / "cluster.json").exists():
            if process.poll() is not None:
                sys.exit(f"`sealdex local` exited with {process.returncode}")
            time.sleep(SAMPLE_SECONDS)
        manifest = json.loads((directory / "cluster.json").read_text())
        process.terminate()
    if arguments.budget_mib:
        path = next(directory.rglob("gateway.json"))
        budget = {"memory_budget_bytes": arguments.budget_mib << 20}
        path.write_text(json.dumps(json.loads(path.read_text()) | budget))
    return manifest


def stop_process(process: psutil.Popen) -> None:
    """Kill `process` unless it has exited."""
    if process.poll() is None:
        process.kill()
        process.wait()


def sum_cpu_seconds(processes: list[psutil.Popen]) -> float:
    """Return the user and system time of `processes`."""
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def sum_builder_seconds(gateway: psutil.Popen) -> float:
    """Return the CPU time of the threads that build segments."""
    seconds = 0.0
    for thread in gateway.threads():
        with contextlib.suppress(OSError):
            if Path(f"/proc/{thread.id}/comm").read_text() == "segment-build\n":
                seconds += thread.user_time + thread.system_time
    return seconds


def print_phases(client: psutil.Popen, gateway: psutil.Popen, servers: list[psutil.Popen]) -> None:
    """Sample the processes until `client` exits. The first build ends the phase `receive`."""

    def read_counters() -> list[float]:
        return [time.monotonic(), sum_cpu_seconds([gateway]), sum_cpu_seconds(servers)]

    phases: dict[str, list[float]] = collections.defaultdict(lambda: [0.0, 0.0, 0.0])
    counters, builder_seconds = read_counters(), sum_builder_seconds(gateway)
    while client.poll() is None:
        time.sleep(SAMPLE_SECONDS)
        previous, previous_builder_seconds = counters, builder_seconds
        counters, builder_seconds = read_counters(), sum_builder_seconds(gateway)
        name = "between builds" if "build" in phases else "receive"
        for phase in ("total", "build" if builder_seconds > previous_builder_seconds else name):
            phases[phase] = [
                total + end - start
                for total, end, start in zip(phases[phase], counters, previous, strict=True)
            ]
    for name, (seconds, gateway_seconds, server_seconds) in phases.items():
        print(
            f"{name}: {seconds:.1f} s, {gateway_seconds / seconds:.1f} + "
            f"{server_seconds / seconds:.1f} cores, {gateway_seconds:.0f} + {server_seconds:.0f} "
            "CPU-seconds in the gateway + servers"
        )
    status = Path(f"/proc/{gateway.pid}/status").read_text()
    print(f"gateway peak: {int(status.split('VmHWM:')[1].split()[0]) >> 10} MiB")


def main() -> None:
    """Run the import that the command line describes."""
    arguments = parse_arguments()
    with contextlib.ExitStack() as stack:
        parent = stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory))
        manifest = create_cluster(arguments, Path(parent) / "cluster")
        url = manifest["gateways"][0]["url"]
        api_key = next(Path(parent).glob("cluster/*api*key*")).read_text().strip()
        os.environ.update(SEALDEX_URL=url, SEALDEX_API_KEY=api_key)

        def start_process(cores: str, command: list[str]) -> psutil.Popen:
            process = psutil.Popen(["taskset", "-c", cores, *command], stderr=subprocess.DEVNULL)
            stack.callback(stop_process, process)
            return process

        cores = arguments.other_cores
        servers = [start_process(cores, server["command"]) for server in manifest["servers"]]
        gateway = start_process(arguments.gateway_cores, manifest["gateways"][0]["command"])
        while subprocess.run([arguments.binary, "status"], capture_output=True).returncode != 0:
            time.sleep(SAMPLE_SECONDS)
        client = start_process(cores, [arguments.binary, "import", str(arguments.file)])
        print_phases(client, gateway, servers)
        sys.exit(client.returncode)


if __name__ == "__main__":
    main()
