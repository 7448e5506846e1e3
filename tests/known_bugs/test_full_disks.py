"""Clusters whose disks are full, or nearly so. Each disk is a small tmpfs, which needs root."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import MIB, wait_until

DISK_BYTES = 100 * MIB


@pytest.fixture
def move_to_small_disk():
    with contextlib.ExitStack() as stack:

        def move_to_small_disk(cluster, server):
            path = Path(server["data_dir"])
            cluster.kill_process(server)
            copy = shutil.move(path, path.with_name(f"{path.name}-copy"))
            path.mkdir()
            command = ["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", path]
            if subprocess.run(command, check=False).returncode != 0:
                assert "SEALDEX_FORBID_SKIPS" not in os.environ
                pytest.skip("cannot mount a tmpfs")
            stack.callback(subprocess.run, ["umount", "--lazy", path], check=False)
            shutil.copytree(copy, path, dirs_exist_ok=True)
            cluster.restart_process(server)

        yield move_to_small_disk


def put_text(cluster, document_id, byte_count):
    body = {"text": "lease " + os.urandom(byte_count // 2).hex()}
    return cluster.get_status_code("PUT", f"/v1/documents/{document_id}", body)


def test_full_cluster_refuses_puts_and_frees_what_is_deleted(start_cluster, move_to_small_disk):
    cluster = start_cluster(1)
    server = cluster.servers[0]
    move_to_small_disk(cluster, server)
    assert wait_until(lambda: put_text(cluster, "first", 10) == 200)
    for index in range(4):
        cluster.upload_file(f"{index}.bin", b"\0\0" + os.urandom(5 * MIB))
    cluster.import_documents({"id": f"case-{index}", "keywords": ["old"]} for index in range(9000))
    cluster.run_cli("compact")
    # Less remains than the twentieth that uploads must leave.
    path = Path(server["data_dir"])
    (path / "other").write_bytes(bytes(shutil.disk_usage(path).free - DISK_BYTES // 22))

    assert wait_until(lambda: put_text(cluster, "note", 10) == 503, 10)
    change = {"add_keywords": ["new"]}
    assert cluster.get_status_code("PATCH", "/v1/documents/case-0", change) == 503
    assert cluster.get_status_code("POST", "/v1/update-by-query", change | {"query": "old"}) == 503
    deletes = [{"op": "delete", "id": f"case-{index}"} for index in range(9000)]
    cluster.request_json("POST", "/v1/batch", {"operations": deletes})
    cluster.run_cli("delete", "0.bin", "1.bin", "2.bin", "3.bin")
    cluster.run_cli("compact")
    # The server frees the blocks of large files in the background.
    assert wait_until(lambda: shutil.disk_usage(path).free > 20 * MIB)
    assert put_text(cluster, "note", 500_000) == 200


def test_new_disks_are_filled_beside_nearly_full_ones(start_cluster, move_to_small_disk):
    def has_tolerated_losses():
        status = cluster.get_status()
        return status["tolerated_server_losses"] == 2 and status["repairs"]["objects"] == 0

    cluster = start_cluster(5)
    for server in cluster.servers[:3]:
        move_to_small_disk(cluster, server)
        assert wait_until(has_tolerated_losses)
    cluster.upload_file("scan.bin", b"\0\0" + os.urandom(MIB))
    cluster.run_cli("compact")
    assert wait_until(lambda: cluster.get_status()["rebalancing"]["object_count"] == 0)
    for server in cluster.servers[:3]:
        path = Path(server["data_dir"])
        (path / "other").write_bytes(bytes(shutil.disk_usage(path).free - DISK_BYTES // 7))
    for server in cluster.servers[3:]:
        cluster.erase_disk(server)
        cluster.restart_process(server)
    assert wait_until(has_tolerated_losses, 60)
    assert cluster.run_cli("status").count("is nearly full") == 3
