"""Backup and restore jobs amid faults, with a MinIO server on localhost as their store."""

import contextlib
import functools
import hashlib
import math
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import MIB, wait_until

FILE_BYTES = 400_000
FILE_NAMES = [f"{index}.bin" for index in range(100)]
SECRET = "secret-of-this-test"


def create_content(name):
    return b"\0\0" + hashlib.shake_128(name.encode()).digest(FILE_BYTES - 2)


class Relay:
    """Forwards connections to `port`, and stalls them once `remaining_bytes` have passed."""

    def __init__(self, port):
        self.port, self.remaining_bytes = port, math.inf
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def drain_connections(self):
        """Forward what a canceled job's sockets have buffered, so that no later limit counts it."""
        self.remaining_bytes, previous_bytes = 1 << 40, None
        while previous_bytes != self.remaining_bytes:
            previous_bytes = self.remaining_bytes
            time.sleep(1)

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                server = socket.create_connection(("127.0.0.1", self.port))
                for sockets in [(client, server), (server, client)]:
                    threading.Thread(target=self.forward_bytes, args=sockets, daemon=True).start()

    def forward_bytes(self, source, destination):
        with source, contextlib.suppress(OSError):
            while data := source.recv(MIB):
                while self.remaining_bytes <= 0:
                    time.sleep(0.05)
                self.remaining_bytes -= len(data)
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def run_minio(directory):
    """Yield the port of a server that has the bucket `backups`."""
    (directory / "minio/backups").mkdir(parents=True)
    with socket.create_server(("127.0.0.1", 0)) as unused:
        port = unused.getsockname()[1]
    variables = {"PATH": os.environ["PATH"], "HOME": str(directory), "MINIO_CI_CD": "on"}
    variables |= {"MINIO_ROOT_USER": "sealdex", "MINIO_ROOT_PASSWORD": SECRET}
    variables |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    command = ["minio", "server", "--quiet", f"--address=127.0.0.1:{port}", directory / "minio"]
    with subprocess.Popen(command, env=variables, stdout=subprocess.DEVNULL) as server:
        try:
            assert wait_until(lambda: is_listening(port))
            yield port
        finally:
            server.kill()


def describe_bucket(port, secret):
    bucket = {"endpoint": f"http://127.0.0.1:{port}", "region": "us-east-1", "bucket": "backups"}
    return {
        "s3": bucket | {"prefix": "firm/a", "access_key_id": "sealdex", "secret_access_key": secret}
    }


@pytest.fixture
def relay(directory):
    if not shutil.which("minio") and not os.environ.get("SEALDEX_FORBID_SKIPS"):
        pytest.skip("minio is not installed")
    with run_minio(directory) as port:
        relay = Relay(port)
        yield relay
        relay.remaining_bytes = math.inf
        relay.listener.close()


@pytest.fixture
def start_with_store(start_cluster, relay):
    store = describe_bucket(relay.listener.getsockname()[1], {"variable": "S3_SECRET"})
    settings = {"backup_stores": {"s3": store}, "indexer": {"purge_deadline_seconds": 8}}
    return functools.partial(
        start_cluster, 3, 2, settings=settings, gateway_limits=f"export S3_SECRET={SECRET}"
    )


def upload_files(cluster):
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda name: cluster.upload_file(name, create_content(name)), FILE_NAMES))
    cluster.run_cli("compact")


def start_until_stalled(cluster, relay, command):
    """Return the ID of a job that has its plan, and cannot finish its parts."""
    relay.remaining_bytes = len(FILE_NAMES) * FILE_BYTES // 2
    job_id = cluster.run_cli(command, "--store=s3", "full", "--no-wait").strip()
    assert wait_until(lambda: relay.remaining_bytes <= 0)
    job = cluster.request_json("GET", f"/v1/jobs/{job_id}")
    assert job["finished_part_count"] < job["part_count"], job
    return job_id


def test_backup_and_restore_continue_after_the_loss_of_every_gateway(start_with_store, relay):
    source = start_with_store(name="source")
    upload_files(source)
    job_id = start_until_stalled(source, relay, "backup")
    for name in FILE_NAMES:
        source.request_json("DELETE", f"/v1/documents/{name}")
    source.put_document("later", "not in the snapshot")
    for gateway in source.gateways:
        source.erase_disk(gateway)
    source.restart_process(source.servers[0])
    # Every session expires, and then the deleted contents are due for their collection.
    time.sleep(12)
    for gateway in source.gateways:
        source.restart_process(gateway)
    source.wait_until_ready()
    time.sleep(4)
    relay.remaining_bytes = math.inf
    assert f"Backed up {len(FILE_NAMES)} documents" in source.run_cli("job", "wait", job_id)
    assert wait_until(lambda: source.get_status()["contents"]["stored_bytes"] < FILE_BYTES)

    key_option = f"--master-key={source.directory}/gateway-1/master.key"
    target = start_with_store(name="target", options=[key_option])
    job_id = start_until_stalled(target, relay, "restore")
    edited, deleted, *restored = [name for name in FILE_NAMES if target.get_labels(name) is None]
    target.put_document(edited, "edited during the restore")
    target.request_json("DELETE", f"/v1/documents/{deleted}")
    os.kill(target.gateways[1]["pid"], signal.SIGSTOP)
    target.restart_process(target.gateways[0])
    relay.remaining_bytes = math.inf
    assert wait_until(lambda: target.get_status_code("GET", "/health") == 200)
    output = target.run_cli("job", "wait", job_id, url=target.url)
    assert f"Restored {len(FILE_NAMES)} documents" in output
    # The paused gateway must not publish its parts now.
    target.request_json("DELETE", f"/v1/documents/{restored[0]}")
    os.kill(target.gateways[1]["pid"], signal.SIGCONT)
    target.wait_until_ready()
    assert "No problems" in target.run_cli("verify")
    assert target.search_ids("edited") == {edited}
    for name in {*FILE_NAMES, "later"} - {edited}:
        reply = target.send_request("GET", f"/v1/documents/{name}/content")
        if name in (deleted, restored[0], "later"):
            assert reply.status_code == 404, name
        else:
            assert reply.content == create_content(name), name


def test_canceled_jobs_keep_no_snapshot_and_apply_nothing_more(start_with_store, relay):
    cluster = start_with_store()
    upload_files(cluster)
    cluster.run_cli("backup", "--store=s3", "full")
    relay.remaining_bytes = 4 * MIB
    backup_id = cluster.run_cli("backup", "--store=s3", "second", "--no-wait").strip()
    assert wait_until(lambda: relay.remaining_bytes <= 0)
    for name in FILE_NAMES:
        cluster.request_json("DELETE", f"/v1/documents/{name}")
    cluster.run_cli("job", "cancel", backup_id)
    cluster.run_cli("compact")
    assert cluster.get_status()["contents"]["stored_bytes"] == 0
    assert "canceled" in cluster.try_cli("job", "wait", backup_id).stderr

    relay.drain_connections()
    cluster.run_cli("job", "cancel", start_until_stalled(cluster, relay, "restore"))
    document_count = cluster.get_status()["document_count"]
    relay.remaining_bytes = math.inf
    assert wait_until(lambda: not {"import", "job"} & {*cluster.get_status()["active_tasks"]})
    assert cluster.get_status()["document_count"] == document_count < len(FILE_NAMES)
