#!/usr/bin/env python3
"""Count the refused text updates while one process is slow, or beside background work.

Needs root, `unshare`, `nft`, `tc` and `cc`. The cluster runs in a network namespace that has only
loopback. A slow gateway gets no requests. The exit status is 1 if an update or a search failed.
"""

import argparse
import collections
import contextlib
import http.client
import itertools
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import faults

BATCH_LENGTH = 10
SERVER_PORT, GATEWAY_PORT = 21000, 22000
FAULTS = ["none", "link", "disk", "delay", "rotation", "compaction", "restarts"]


def parse_arguments() -> argparse.Namespace:
    """Return the command line's options."""
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--binary", required=True)
    add_option("--old-binary", help="the cluster starts on it, and `restarts` upgrades it")
    add_option("--servers", type=int, default=7)
    add_option("--gateways", type=int, default=3)
    add_option("--documents", type=int, default=20_000)
    add_option("--rate", type=int, default=1000, help="texts a second")
    add_option("--seconds", type=int, default=45)
    add_option("--memory-mib", type=int, default=8192, help="of each gateway")
    add_option("--log-directory", type=Path)
    add_option("--leader", action="store_true", help="the slow server is the leader at first")
    add_option("fault", choices=FAULTS)
    add_option("process", nargs="?", default="server-4", help="server-N or gateway-N")
    return parser.parse_args()


def create_texts() -> list[str]:
    """Return JSON strings of 1,000 words with Zipf frequencies."""
    generator = random.Random(1)
    letters = "abcdefghijklmnopqrstuvwxyz"
    words = ["".join(generator.choices(letters, k=generator.randint(4, 9))) for _ in range(50_000)]
    weights = list(itertools.accumulate(rank**-1.15 for rank in range(1, len(words) + 1)))
    texts = (generator.choices(words, cum_weights=weights, k=1000) for _ in range(5000))
    return [json.dumps("lease " + " ".join(text)) for text in texts]


def wait_until(condition: Callable[[], bool]) -> None:
    """Raise TimeoutError unless `condition` holds within 120 seconds."""
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the cluster is not ready after 120 seconds")
        time.sleep(0.2)


class Cluster:
    """Servers and gateways as separate processes, by name."""

    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.directory, self.deployment = directory, directory / "deployment"
        self.flag_path = directory / "slow"
        self.binary = arguments.old_binary or arguments.binary
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.environments: dict[str, dict[str, str]] = {}
        self.ports: dict[str, int] = {}
        command = [self.binary, "init", str(self.deployment)]
        for role, count, base in [
            ("server", arguments.servers, SERVER_PORT),
            ("gateway", arguments.gateways, GATEWAY_PORT),
        ]:
            ports = {f"{role}-{number}": base + number for number in range(1, count + 1)}
            command += [f"--{role}s", ",".join(f"127.0.0.1:{port}" for port in ports.values())]
            self.ports |= ports
        subprocess.run(command, check=True, capture_output=True)
        self.api_key = (self.deployment / "api.key").read_text().strip()
        self.gateways = [name for name in self.ports if name.startswith("gateway")]
        key_path = self.deployment / "next-master.key"
        subprocess.run([self.binary, "create-key", key_path], check=True, capture_output=True)
        for name in self.gateways:
            shutil.copy(key_path, self.deployment / name)
            path = self.deployment / name / "gateway.json"
            settings = {"memory_budget_bytes": arguments.memory_mib << 20}
            path.write_text(json.dumps(json.loads(path.read_text()) | settings))

    def start_process(self, name: str) -> None:
        role = name.split("-")[0]
        command = [self.binary, role, str(self.deployment / name), "--threads", "2"]
        environment = os.environ | {"NO_COLOR": "1"} | self.environments.get(name, {})
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                command, stdout=log, stderr=log, group=self.ports[name], env=environment
            )

    def kill_processes(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def send_request(self, gateway: str, path: str, body: str | None = None) -> tuple[int, bytes]:
        """Return status 0 if the connection fails."""
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[gateway], timeout=200)
        headers = {"Authorization": f"Bearer {self.api_key}"}
        with contextlib.closing(connection):
            try:
                connection.request("GET" if body is None else "POST", path, body, headers)
                response = connection.getresponse()
                return response.status, response.read()
            except (OSError, http.client.HTTPException) as error:
                return 0, repr(error).encode()

    def run_command(self, *arguments: str) -> None:
        url = f"http://127.0.0.1:{self.ports[self.gateways[0]]}"
        environment = os.environ | {"SEALDEX_URL": url, "SEALDEX_API_KEY": self.api_key}
        start_time = time.monotonic()
        status = subprocess.run([self.binary, *arguments], env=environment, stdout=subprocess.PIPE)
        print(f"{arguments} exited with {status.returncode}: {time.monotonic() - start_time:.0f} s")

    def wait_for_gateway(self, name: str) -> None:
        wait_until(lambda: self.send_request(name, "/health")[0] == 200)

    def get_leader(self) -> str | None:
        status, reply = self.send_request(self.gateways[0], "/v1/status")
        number = json.loads(reply)["leader"] if status == 200 else None
        return f"server-{number}" if number else None

    def restart_process(self, name: str) -> None:
        self.processes[name].terminate()
        self.processes[name].wait()
        self.start_process(name)

    def move_leadership(self, name: str) -> None:
        while (leader := self.get_leader()) != name:
            if leader:
                self.restart_process(leader)
            time.sleep(2)

    def list_task_seconds(self, task: str) -> list[float]:
        logs = "".join((self.directory / f"{name}.log").read_text() for name in self.gateways)
        matches = re.findall(rf'finished task="{task}" elapsed=([0-9.]+)(m?)s', logs)
        return sorted(float(value) / (1000 if unit else 1) for value, unit in matches)


def restart_processes(cluster: Cluster, binary: str, targets: list[str]) -> None:
    """Restart each process on `binary`. A gateway leaves `targets` meanwhile."""
    cluster.binary = binary
    for name in cluster.ports:
        if is_target := name in targets:
            targets.remove(name)
        time.sleep(2)
        cluster.restart_process(name)
        if is_target:
            cluster.wait_for_gateway(name)
            targets.append(name)
        time.sleep(2)


def apply_fault(cluster: Cluster, arguments: argparse.Namespace, targets: list[str]) -> None:
    """Return when the fault is in effect, or the background work has ended."""
    match arguments.fault:
        case "link":
            faults.limit_link()
        case "disk" | "delay":
            cluster.flag_path.touch()
        case "rotation":
            cluster.run_command("rotate-key")
        case "compaction":
            cluster.run_command("compact")
        case "restarts":
            restart_processes(cluster, arguments.binary, targets)


def prepare_fault(cluster: Cluster, fault: str, name: str) -> None:
    """Make the process `name` subject to `fault` once it is applied."""
    if fault == "link":
        faults.mark_connections(cluster.ports[name])
    elif fault == "delay":
        faults.start_relay(cluster.ports[name], cluster.flag_path)
    elif fault == "disk":
        library, source = cluster.directory / "slow.so", Path(__file__).with_name("slow_disk.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        variables = {"LD_PRELOAD": str(library), "SLOW_DISK_FLAG": str(cluster.flag_path)}
        cluster.environments[name] = variables


def format_seconds(seconds: list[float]) -> str:
    """Describe the ascending `seconds`."""
    if not seconds:
        return "none"
    median, p99 = (seconds[int(len(seconds) * share)] for share in [0.5, 0.99])
    return f"{len(seconds)}, median {median:.2f} s, p99 {p99:.2f} s, longest {seconds[-1]:.2f} s"


def measure_load(cluster: Cluster, arguments: argparse.Namespace) -> int:
    """Import the texts, replace random ones in an open loop, and return the failure count."""
    texts, targets = create_texts(), list(cluster.gateways)
    if arguments.fault in ["link", "disk", "delay"] and arguments.process in targets:
        targets.remove(arguments.process)

    def encode_fields(number: int) -> str:
        return f'"id":"d{number}","text":{random.choice(texts)}'

    lines = "".join(f"{{{encode_fields(number)}}}\n" for number in range(arguments.documents))
    status, reply = cluster.send_request(targets[0], "/v1/import", lines)
    assert status == 200, reply
    latencies: dict[str, list[float]] = {"batch": [], "search": []}
    failures: collections.Counter[str] = collections.Counter()
    tail_lengths, first_leader = [0], cluster.get_leader()

    def send_timed_request(kind: str, due_time: float) -> None:
        numbers = random.sample(range(arguments.documents), BATCH_LENGTH)
        puts = ",".join(f'{{"op":"put",{encode_fields(number)}}}' for number in numbers)
        search = json.dumps({"keywords": ["lease"], "limit": 1})
        body = f'{{"operations":[{puts}]}}' if kind == "batch" else search
        status, reply = cluster.send_request(random.choice(targets), f"/v1/{kind}", body)
        latencies[kind].append(time.monotonic() - due_time)
        if status != 200:
            failures[f"{kind} {status} {re.sub(rb'[0-9]+', b'N', reply)[:140]!r}"] += 1
        elif kind == "search" and json.loads(reply)["count"] != arguments.documents:
            failures["search with a wrong count"] += 1

    def sample_tail() -> None:
        status, reply = cluster.send_request(targets[0], "/v1/status")
        tail_lengths.append(json.loads(reply)["tail_operations"] if status == 200 else 0)

    fault = threading.Timer(5, apply_fault, [cluster, arguments, targets])
    fault.start()
    start_time = time.monotonic()
    with ThreadPoolExecutor(512) as pool:
        for index in itertools.count():
            due_time = start_time + index * BATCH_LENGTH / arguments.rate
            if due_time > start_time + arguments.seconds and not fault.is_alive():
                break
            time.sleep(max(0, due_time - time.monotonic()))
            pool.submit(send_timed_request, "batch", due_time)
            if index % 5 == 0:
                pool.submit(send_timed_request, "search", due_time)
            if index % 100 == 0:
                pool.submit(sample_tail)
    for kind, seconds in latencies.items():
        print(f"{kind}: {format_seconds(sorted(seconds))}")
    for task in ["seal", "merge"]:
        print(f"{task}: {format_seconds(cluster.list_task_seconds(task))}")
    print(f"most documents in the tail: {max(tail_lengths)}; load {os.getloadavg()[0]:.0f}")
    print(f"leader: {first_leader}, then {cluster.get_leader()}")
    for failure, count in failures.most_common():
        print(f"{count} failed: {failure}")
    return failures.total()


def main() -> int:
    """Run one measurement in a new network namespace."""
    arguments = parse_arguments()
    if "SLOW_PROCESS_NAMESPACE" not in os.environ:
        environment = os.environ | {"SLOW_PROCESS_NAMESPACE": "1"}
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], environment)
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "9000"], check=True)
    with tempfile.TemporaryDirectory(prefix="sealdex-slow-") as directory:
        cluster = Cluster(arguments, Path(directory))
        prepare_fault(cluster, arguments.fault, arguments.process)
        try:
            for name in cluster.ports:
                cluster.start_process(name)
            for name in cluster.gateways:
                cluster.wait_for_gateway(name)
            if arguments.leader:
                cluster.move_leadership(arguments.process)
            return int(measure_load(cluster, arguments) > 0)
        finally:
            cluster.kill_processes()
            for path in cluster.directory.glob("*.log") if arguments.log_directory else []:
                arguments.log_directory.mkdir(exist_ok=True)
                shutil.copy(path, arguments.log_directory)


if __name__ == "__main__":
    sys.exit(main())
