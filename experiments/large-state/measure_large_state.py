#!/usr/bin/env python3
"""Measures starts, pauses and rejoins in a cluster whose state is large. See README.md."""

import argparse
import base64
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import httpx
import psutil

OBJECT_BYTES = 3584
OBJECTS_PER_FILE = 1170 * 2
SERVER_COUNT = 3
TIMEOUT_SECONDS = 60
PAUSE_SECONDS = 30


def reserve_address() -> str:
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{listener.getsockname()[1]}"


def time_until(predicate: Callable[[], bool]) -> float | None:
    """Return the seconds until `predicate` is true, or None after the timeout."""
    start_time = time.monotonic()
    while not predicate():
        if time.monotonic() - start_time > TIMEOUT_SECONDS:
            return None
        time.sleep(0.1)
    return round(time.monotonic() - start_time, 1)


class Cluster:
    """Three servers and two gateways. Gateway 1 takes the updates."""

    def __init__(self, binary: Path, directory: Path, has_indexers: bool) -> None:
        self.binary, self.directory = binary, directory
        self.addresses = [reserve_address() for _ in range(2)]
        servers = ",".join(reserve_address() for _ in range(SERVER_COUNT))
        arguments = [f"--servers={servers}", f"--gateways={','.join(self.addresses)}"]
        subprocess.run([binary, "init", directory, *arguments], check=True, capture_output=True)
        for path in directory.glob("gateway-*/gateway.json"):
            settings = json.loads(path.read_text()) | {"indexer": {"enabled": has_indexers}}
            path.write_text(json.dumps(settings))
        headers = {"Authorization": f"Bearer {(directory / 'api.key').read_text().strip()}"}
        self.client = httpx.Client(headers=headers, timeout=TIMEOUT_SECONDS, trust_env=False)
        self.processes: dict[str, psutil.Popen] = {}
        self.puts: list[tuple[float, bool]] = []
        self.last_id = ""

    def start_process(self, name: str) -> None:
        command: list[str | Path]
        command = [self.binary, name.split("-")[0], self.directory / name, "--threads=4"]
        with (self.directory / f"{name}.log").open("a") as log:
            self.processes[name] = psutil.Popen(command, stdout=log, stderr=log)

    def kill_process(self, name: str, erases_disk: bool = False) -> None:
        if process := self.processes.pop(name, None):
            process.kill()
            process.wait()
        if erases_disk:
            shutil.rmtree(self.directory / name / "data", ignore_errors=True)

    def send_request(self, gateway: int, method: str, path: str, **options: Any) -> bytes | None:
        """Return the body of a successful reply."""
        try:
            url = f"http://{self.addresses[gateway - 1]}{path}"
            response = self.client.request(method, url, **options)
        except httpx.TransportError:
            return None
        return response.content if response.status_code == 200 else None

    def get_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.send_request(1, "GET", "/v1/status") or "{}")
        return status

    def count_elections(self) -> int:
        logs = self.directory.glob("server-*.log")
        return sum(path.read_text().count("this server is the leader") for path in logs)

    def upload_file(self, index: int) -> None:
        files = {"file": ("file.bin", b"\0\0" + os.urandom(OBJECTS_PER_FILE * OBJECT_BYTES - 9000))}
        path = f"/v1/documents/file-{index}"
        assert time_until(lambda: bool(self.send_request(1, "PUT", path, files=files))) is not None

    def put_text(self, byte_count: int) -> None:
        """Store one word of `byte_count` bytes, which stays inline in the tail."""
        document_id, start_time = os.urandom(8).hex(), time.monotonic()
        body = {"text": base64.b32encode(os.urandom(byte_count * 5 // 8)).decode()}
        is_stored = bool(self.send_request(1, "PUT", f"/v1/documents/{document_id}", json=body))
        self.puts.append((time.monotonic() - start_time, is_stored))
        self.last_id = document_id if is_stored else self.last_id

    def run_updates(self, is_finished: threading.Event, byte_count: int) -> None:
        while not is_finished.wait(0.02):
            self.put_text(byte_count)

    def time_first_read(self, gateway: int) -> float | None:
        """Return the seconds until `gateway` serves the latest acknowledged document."""
        path = f"/v1/documents/{self.last_id}/content"
        return time_until(lambda: bool(self.send_request(gateway, "GET", path)))

    def measure_step(self, name: str, run_step: Callable[[], object]) -> None:
        election_count, self.puts = self.count_elections(), []
        start_times = {process: sum(process.cpu_times()[:2]) for process in self.processes.values()}
        result = run_step()
        time.sleep(3)
        puts, processes = list(self.puts), sorted(self.processes.items())
        figures = {
            "step": name,
            "result": result,
            "elections": self.count_elections() - election_count,
            "puts": len(puts),
            "failed_puts": sum(not is_stored for _, is_stored in puts),
            "max_put_seconds": round(max((seconds for seconds, _ in puts), default=0), 2),
            "cpu_seconds": {
                name: round(sum(process.cpu_times()[:2]) - start_times.get(process, 0), 1)
                for name, process in processes
            },
            "resident_mb": {name: process.memory_info().rss >> 20 for name, process in processes},
        }
        print(json.dumps(figures), flush=True)

    def describe_state(self) -> dict[str, Any]:
        status = self.get_status()
        snapshot = self.directory / "server-1/data/log/snapshot"
        sizes = {"snapshot_bytes": snapshot.stat().st_size if snapshot.exists() else 0}
        return sizes | {name: status.get(name) for name in ["object_count", "repairs", "leader"]}

    def observe_repair(self) -> dict[str, Any]:
        time.sleep(20)
        return self.describe_state()

    def start_empty_gateway(self) -> float | None:
        self.kill_process("gateway-2", erases_disk=True)
        self.start_process("gateway-2")
        return self.time_first_read(2)

    def pause_gateway(self) -> float | None:
        self.processes["gateway-2"].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        self.processes["gateway-2"].send_signal(signal.SIGCONT)
        return self.time_first_read(2)

    def restart_follower(self, erases_disk: bool) -> float | None:
        """Return the seconds until it votes again."""
        status = self.get_status()
        old = next(server for server in status["servers"] if server["number"] != status["leader"])
        self.kill_process(f"server-{old['number']}", erases_disk)
        self.start_process(f"server-{old['number']}")

        def has_rejoined() -> bool:
            return any(
                server["number"] == old["number"]
                and (server["incarnation"] != old["incarnation"]) == erases_disk
                and (server["state"], server["reachable"], server["fault"])
                == ("active", True, None)
                and server["log_intact"]
                for server in self.get_status().get("servers", [])
            )

        return time_until(has_rejoined)


def run_steps(cluster: Cluster, options: argparse.Namespace) -> None:
    for number in range(1, SERVER_COUNT + 1):
        cluster.start_process(f"server-{number}")
    cluster.start_process("gateway-1")
    assert time_until(lambda: bool(cluster.get_status().get("leader"))) is not None

    def fill_state() -> dict[str, Any]:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(cluster.upload_file, range(options.objects // OBJECTS_PER_FILE)))
            list(pool.map(cluster.put_text, [12_000] * (options.tail_bytes // 12_000 + 1)))
        return cluster.describe_state()

    cluster.measure_step("fill", fill_state)
    is_finished = threading.Event()
    updates = threading.Thread(target=cluster.run_updates, args=[is_finished, options.put_bytes])
    updates.start()
    try:
        cluster.measure_step("updates only", lambda: time.sleep(20))
        for _ in range(3):
            cluster.measure_step("start an empty gateway", cluster.start_empty_gateway)
        cluster.measure_step("pause a gateway", cluster.pause_gateway)
        cluster.measure_step("restart a follower", lambda: cluster.restart_follower(False))
        cluster.measure_step("empty a follower", lambda: cluster.restart_follower(True))
        for _ in range(2):
            cluster.measure_step("repair", cluster.observe_repair)
    finally:
        is_finished.set()
        updates.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--objects", type=int, default=1_000_000)
    parser.add_argument("--tail-bytes", type=int, default=0)
    parser.add_argument("--put-bytes", type=int, default=2000)
    parser.add_argument("--no-indexers", action="store_true", help="never seal the tail")
    parser.add_argument("--log-directory", type=Path, help="where to copy the processes' logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(
            options.binary.resolve(), Path(directory, "cluster"), not options.no_indexers
        )
        try:
            run_steps(cluster, options)
        finally:
            for name in list(cluster.processes):
                cluster.kill_process(name)
            for path in cluster.directory.glob("*.log") if options.log_directory else []:
                shutil.copy(path, options.log_directory)


if __name__ == "__main__":
    main()
