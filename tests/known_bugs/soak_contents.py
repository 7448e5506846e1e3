"""Replaces files of 300 KB under faults, new disks and backups, and reports what is stored.

SEALDEX_BIN=target/release/sealdex python soak_contents.py DIRECTORY [SECONDS]
"""

import contextlib
import hashlib
import random
import re
import shutil
import signal
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import psutil
from harness import Cluster, repeat_in_background

FILE_BYTES = 300_000
FILE_COUNT = 1500
WRITER_COUNT = 8
REPLACEMENTS_PER_SECOND = 12
SETTINGS = {"indexer": {"purge_deadline_seconds": 40}}
BACKUPS_PER_CHAIN = 3


def create_content(name):
    return b"\0\0" + hashlib.shake_128(name.encode()).digest(FILE_BYTES - 2)


class Soak:
    """Each writer owns the slots of `names` that equal its index, modulo `WRITER_COUNT`."""

    def __init__(self, cluster, store_directory):
        self.cluster, self.store_directory = cluster, store_directory
        self.names = [f"f{slot}-0" for slot in range(FILE_COUNT)]
        self.put_count = self.read_count = self.fault_count = self.backup_count = 0
        self.job_count = self.disk_count = 0
        self.errors = []
        self.retried_replies = Counter()
        self.fault_lock = threading.Lock()

    def send_until_answered(self, method, path, body=None, **options):
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            with contextlib.suppress(httpx.TransportError):
                index = random.randrange(len(self.cluster.gateways))
                reply = self.cluster.send_request(
                    method, path, body, gateway_index=index, **options
                )
                if reply.status_code in (200, 404):
                    return reply
                cause = re.sub(r"\b[0-9a-f]*\d[0-9a-f]*\b", "N", reply.text)
                self.retried_replies[f"{method} {reply.status_code} {cause}"] += 1
            time.sleep(0.2)
        self.errors.append(f"{method} {path} had no answer")
        raise TimeoutError(path)

    def put_file(self, name):
        files = {"file": (name, create_content(name))}
        self.send_until_answered("PUT", f"/v1/documents/{name}", files=files)
        self.put_count += 1

    def check_file(self, name):
        reply = self.send_until_answered("GET", f"/v1/documents/{name}/content")
        self.read_count += 1
        if reply.content != create_content(name):
            self.errors.append(f"{name} is lost: {reply.status_code}")

    def replace_file(self, writer, call_index):
        slots = range(writer, FILE_COUNT, WRITER_COUNT)
        slot = random.choice(slots)
        old, new = self.names[slot], f"f{slot}-{call_index + 1}"
        self.put_file(new)
        self.names[slot] = new
        self.send_until_answered("DELETE", f"/v1/documents/{old}")
        other = self.names[random.choice(slots)]
        change = {"add_keywords": [f"review:{call_index}"]}
        self.send_until_answered("PATCH", f"/v1/documents/{other}", change)
        self.check_file(self.names[random.choice(slots)])

    def inject_fault(self, *_):
        with self.fault_lock:
            cluster = self.cluster
            for process in random.sample(cluster.servers, 2) + random.sample(cluster.gateways, 1):
                fault = random.choice(["none", "kill", "pause"])
                self.fault_count += fault != "none"
                if fault == "kill":
                    cluster.restart_process(process)
                elif fault == "pause":
                    psutil.Process(process["pid"]).send_signal(signal.SIGSTOP)
                    time.sleep(random.uniform(1, 12))
                    psutil.Process(process["pid"]).send_signal(signal.SIGCONT)

    def take_backup(self, *_):
        """Reads slowly, so that most of a collection interval passes. No fault may end it."""
        headers = {"Authorization": f"Bearer {self.cluster.api_key}"}
        url = f"{self.cluster.url}/v1/backup"
        with self.fault_lock:
            self.cluster.wait_until_ready()
            try:
                with self.cluster.client.stream("GET", url, headers=headers) as reply:
                    reply.raise_for_status()
                    for _ in reply.iter_bytes(4 << 20):
                        time.sleep(0.3)
                self.backup_count += 1
            except httpx.HTTPError as error:
                self.errors.append(f"a backup failed: {error!r}")

    def run_backup_job(self, *_):
        """Faults go on meanwhile. A full backup deletes the previous chain."""
        index = self.job_count
        base = [f"--since=b{index - 1}"] if index % BACKUPS_PER_CHAIN else []
        for earlier in [] if base else range(max(index - BACKUPS_PER_CHAIN, 0), index):
            shutil.rmtree(self.store_directory / f"b{earlier}")
        result = self.cluster.try_cli("backup", "--store=store", f"b{index}", *base, timeout=600)
        if result.returncode:
            self.errors.append(f"a backup job failed: {result.stderr}")
        self.job_count += not result.returncode

    def replace_disk(self, *_):
        with self.fault_lock:
            self.cluster.wait_until_ready()
            server = random.choice(self.cluster.servers)
            self.cluster.erase_disk(server)
            self.cluster.restart_process(server)
            self.disk_count += 1

    def measure_state_bytes(self):
        sizes = [0]
        for server in self.cluster.servers:
            with contextlib.suppress(FileNotFoundError):
                sizes.append(Path(server["data_dir"], "log/snapshot").stat().st_size)
        return max(sizes)

    def print_sizes(self, seconds):
        status = self.send_until_answered("GET", "/v1/status").json()
        contents = status["contents"]
        disk_bytes = sum(server["disk_bytes"] for server in status["servers"])
        written_bytes = contents["uploaded_bytes"] * contents["write_amplification"]
        print(
            f"{seconds:5.0f} s: {self.put_count} puts, {status['object_count']} objects, "
            f"{contents['pack_count']} packs; MB: {contents['stored_bytes'] / 1e6:.0f} stored, "
            f"{contents['dead_bytes'] / 1e6:.0f} dead, {disk_bytes / 1e6:.0f} on disks, "
            f"{contents['uploaded_bytes'] / 1e6:.0f} uploaded, {written_bytes / 1e6:.0f} written, "
            f"{self.measure_state_bytes() / 1e6:.1f} of state; {self.fault_count} faults, "
            f"{self.disk_count} new disks, {self.backup_count} backups, "
            f"{self.job_count} backup jobs, errors: {self.errors}; "
            f"retried: {dict(self.retried_replies)}",
            flush=True,
        )

    def run(self, duration):
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            list(executor.map(self.put_file, self.names))
            start = time.monotonic()
            interval = WRITER_COUNT / REPLACEMENTS_PER_SECOND
            with (
                repeat_in_background(self.replace_file, interval, WRITER_COUNT),
                repeat_in_background(self.inject_fault, 20),
                repeat_in_background(self.take_backup, 240),
                repeat_in_background(self.run_backup_job, 170),
                repeat_in_background(self.replace_disk, 400),
            ):
                while time.monotonic() - start < duration:
                    self.print_sizes(time.monotonic() - start)
                    time.sleep(60)
            self.cluster.wait_until_ready()
            self.cluster.request_json("POST", "/v1/compact")
            self.print_sizes(time.monotonic() - start)
            for server in random.sample(self.cluster.servers, 2):
                self.cluster.erase_disk(server)
            list(executor.map(self.check_file, self.names))
        print(f"{self.read_count} reads were checked; errors: {self.errors}")


if __name__ == "__main__":
    store = Path(sys.argv[1], "store")
    store.mkdir(parents=True)
    (store / ".sealdex-store").touch()
    settings = SETTINGS | {"backup_stores": {"store": {"directory": str(store)}}}
    with Cluster(Path(sys.argv[1], "cluster"), 5, 2, settings=settings).run() as running_cluster:
        soak = Soak(running_cluster, store)
        soak.run(int(sys.argv[2]) if len(sys.argv) > 2 else 3600)
    sys.exit(bool(soak.errors))
