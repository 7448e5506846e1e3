"""Simulated power losses, which keep only the bytes and the names that an fsync has covered."""

import random
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import MIB, SMALL_SEGMENTS, wait_until

RECORDER_SOURCE = Path(__file__).parent / "inputs/record_syncs.c"
CONTENT = b"\0\0" + random.Random(1).randbytes(5 * MIB)


@pytest.fixture
def cluster(start_cluster, directory, monkeypatch):
    """One server, so that no repair can hide a loss."""
    library = directory / "record_syncs.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, RECORDER_SOURCE], check=True)
    (directory / "synced").mkdir()
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("SYNC_DIRECTORY", str(directory / "synced"))
    return start_cluster(1, settings=SMALL_SEGMENTS)


def read_inode(path):
    output = subprocess.check_output(["stat", "-c", "%i-%.9W", path], text=True)
    return output.strip().replace(",", ".")


def read_synced(cluster, inode):
    path = cluster.directory.parent / f"synced/{inode}"
    return path.read_bytes() if path.exists() else b""


def write_synced_directory(cluster, inode, destination):
    destination.mkdir(mode=0o700)
    for line in read_synced(cluster, inode).decode().splitlines():
        entry_inode, is_directory, name = line.split(" ", 2)
        if is_directory == "1":
            write_synced_directory(cluster, entry_inode, destination / name)
        else:
            (destination / name).write_bytes(read_synced(cluster, entry_inode))


def cut_power(cluster, monkeypatch):
    """Kill every process, and discard all that is not synced in their data directories."""
    processes = cluster.servers + cluster.gateways
    for process in processes:
        cluster.kill_process(process)
    monkeypatch.delenv("LD_PRELOAD")
    for process in processes:
        path = Path(process["data_dir"])
        inode = read_inode(path)
        shutil.rmtree(path)
        write_synced_directory(cluster, inode, path)


def restart_and_verify(cluster):
    for process in cluster.servers + cluster.gateways:
        cluster.restart_process(process)
    cluster.wait_until_ready()
    assert not cluster.request_json("POST", "/v1/verify")["problems"]


def read_content(cluster):
    return cluster.send_request("GET", "/v1/documents/scan.bin/content").content


def test_acknowledged_upload_and_delete_survive(cluster, monkeypatch):
    cluster.put_document("memo", "lease")
    cluster.upload_file("scan.bin", CONTENT)
    cluster.request_json("DELETE", "/v1/documents/memo")
    cut_power(cluster, monkeypatch)
    restart_and_verify(cluster)
    assert read_content(cluster) == CONTENT
    assert cluster.get_labels("memo") is None


def test_segment_of_an_acknowledged_import_survives(cluster, monkeypatch):
    cluster.import_documents({"id": str(index), "text": f"lease {index}"} for index in range(1000))
    segments = {path: path.read_bytes() for path in cluster.list_files("segment")}
    assert segments
    cut_power(cluster, monkeypatch)
    # A gateway would rebuild a lost segment, so only the files show a loss.
    assert {path: path.read_bytes() for path in cluster.list_files("segment")} == segments
    restart_and_verify(cluster)
    assert len(cluster.search_ids({"query": "lease", "limit": 1000})) == 1000


def test_audit_record_of_an_answered_search_survives(cluster, monkeypatch):
    cluster.search_ids("lastrequest")
    cut_power(cluster, monkeypatch)
    paths = Path(cluster.gateway["data_dir"]).glob("audit/*")
    assert any("lastrequest" in path.read_text() for path in paths)


def test_addresses_of_the_members_survive(cluster, monkeypatch):
    path = Path(cluster.gateway["data_dir"]) / "head.members"
    # A first start syncs the directory for other files.
    cluster.kill_process(cluster.gateway)
    path.unlink(missing_ok=True)
    cluster.restart_process(cluster.gateway)
    assert wait_until(path.exists)
    entry, directory_inode = f"{read_inode(path)} 0 head.members\n", read_inode(path.parent)
    assert wait_until(lambda: entry in read_synced(cluster, directory_inode).decode())
    content = path.read_bytes()
    cut_power(cluster, monkeypatch)
    assert path.read_bytes() == content


@pytest.mark.parametrize("is_finished", [False, True])
def test_content_survives_a_key_rotation(cluster, monkeypatch, is_finished):
    cluster.install_next_key()
    cluster.upload_file("scan.bin", CONTENT)
    cluster.request_json("POST", "/v1/key-rotation")
    assert not is_finished or wait_until(lambda: not cluster.is_rotating())
    cut_power(cluster, monkeypatch)
    restart_and_verify(cluster)
    assert wait_until(lambda: not cluster.is_rotating())
    assert read_content(cluster) == CONTENT
