"""Purges and key rotations finish despite concurrent work and faults, and not too early."""

import contextlib
import os
import random
import subprocess
import time

import pytest
from harness import (
    MIB,
    TIMEOUT_SECONDS,
    check_behavior,
    known_bug,
    repeat_in_background,
    wait_until,
)
from proxies import start_thread

DEADLINE_SECONDS = 16
SHORT_DEADLINE = {"indexer": {"purge_deadline_seconds": DEADLINE_SECONDS}}


def store_large_file(cluster):
    """Return the fragments that hold the document `large`."""
    cluster.upload_file("large", b"\0\0" + os.urandom(6 * MIB))
    cluster.run_cli("compact")
    fragments = cluster.list_files("fragment", 2 * MIB)
    assert fragments
    return fragments


def change_labels_in_background(cluster, document_id):
    def change_label(_, index):
        change = {"add_keywords": [f"review:{index + 1}"], "remove_keywords": [f"review:{index}"]}
        cluster.send_request("PATCH", f"/v1/documents/{document_id}", change)

    return repeat_in_background(change_label, 0.005)


@contextlib.contextmanager
def open_export(cluster):
    """Yield a function that reads the export, which stays in progress until then."""
    headers = {"Authorization": f"Bearer {cluster.api_key}"}
    with cluster.client.stream("GET", f"{cluster.url}/v1/export", headers=headers) as response:
        assert response.status_code == 200
        yield response.read


def test_compact_purges_the_copy_of_a_deduplicated_retry(start_cluster):
    cluster = start_cluster(3, 2)
    # Contents are compressed, and punctuation adds no terms to the record.
    text = "word " + "".join(random.Random(1).choices("!#&()*+,;<=>?[]^{|}~", k=3_000_000))
    for index in range(2):
        headers = {"Idempotency-Key": "retried"}
        cluster.put_document("memo", text, headers=headers, gateway_index=index)
    assert cluster.list_files("fragment", 800_000)
    cluster.request_json("DELETE", "/v1/documents/memo")
    cluster.run_cli("compact")
    assert not cluster.list_files("fragment", 800_000)


def test_compact_purges_while_labels_of_another_document_change(cluster):
    cluster.upload_file("kept", b"\0\0" + os.urandom(200_000))
    fragments = store_large_file(cluster)
    with change_labels_in_background(cluster, "kept"):
        cluster.run_cli("delete", "large")
        cluster.run_cli("compact")
        remaining_fragments = fragments & cluster.list_files("fragment")
    check_behavior(not remaining_fragments, remaining_fragments)


def test_rotation_finishes_while_labels_change(cluster):
    cluster.install_next_key()
    store_large_file(cluster)
    with change_labels_in_background(cluster, "large"):
        cluster.request_json("POST", "/v1/key-rotation")
        is_finished = wait_until(lambda: not cluster.is_rotating(), 30)
    check_behavior(is_finished, "still rotating after 30 s")


def test_rotation_finishes_while_exports_overlap(cluster):
    cluster.install_next_key()
    cluster.upload_file("large", b"\0\0" + os.urandom(16 * MIB))
    with contextlib.ExitStack() as stack:
        read_export = stack.enter_context(open_export(cluster))
        cluster.request_json("POST", "/v1/key-rotation")
        for _ in range(12):
            time.sleep(2)
            read_previous_export = read_export
            read_export = stack.enter_context(open_export(cluster))
            read_previous_export()
            if not cluster.is_rotating():
                break
        check_behavior(not cluster.is_rotating(), "still rotating after 12 exports")


def test_purge_continues_after_verify_is_interrupted(start_cluster):
    cluster = start_cluster(settings=SHORT_DEADLINE)
    fragments = store_large_file(cluster)
    # A server that was late for the write gets its fragment from the rebalancing.
    assert wait_until(lambda: cluster.list_files("fragment", 2 * MIB, cluster.servers[2:]))
    # Opening a FIFO blocks, as a read from a hung disk does.
    path = min(cluster.list_files("fragment", 2 * MIB, cluster.servers[2:]))
    path.unlink()
    os.mkfifo(path)
    with pytest.raises(subprocess.TimeoutExpired):
        cluster.try_cli("verify", timeout=10)
    cluster.run_cli("delete", "large")
    is_purged = wait_until(
        lambda: not fragments & cluster.list_files("fragment", 0, cluster.servers[:2]),
        3 * DEADLINE_SECONDS,
    )
    check_behavior(is_purged, "the healthy servers still store the content")


def test_purge_continues_while_an_import_is_open(start_cluster):
    cluster = start_cluster(5, settings=SHORT_DEADLINE)

    def import_range(start, end):
        cluster.import_documents(
            {"id": str(index), "keywords": [f"f{i}:{index % (i + 2)}" for i in range(64)]}
            for index in range(start, end)
        )

    def generate_lines():
        yield b'{"id": "slow"}\n'
        assert wait_until(lambda: "import" in cluster.get_status()["active_tasks"], 20)
        thread = start_thread(lambda: [import_range(i, i + 20_000) for i in (220_000, 240_000)])
        while thread.is_alive():
            yield b'{"id": "slow"}\n'
            time.sleep(1)
        cluster.run_cli("delete", "0")
        for _ in range(3 * DEADLINE_SECONDS):
            if not segments <= cluster.list_files("segment"):
                break
            yield b'{"id": "slow"}\n'
            time.sleep(1)
        check_behavior(not segments <= cluster.list_files("segment"), "no segment was replaced")

    import_range(0, 220_000)
    segments = cluster.list_files("segment")
    assert len({path.name[:32] for path in segments}) == 4
    cluster.request_json("POST", "/v1/import", generate_lines())


def test_purge_continues_while_the_gateway_keeps_restarting(start_cluster):
    cluster = start_cluster(settings={"indexer": {"purge_deadline_seconds": 40}})
    # Fewer than a quarter of the documents are deleted, so only the deadline starts a merge.
    cluster.import_documents({"id": str(index)} for index in range(100))
    fragments = store_large_file(cluster)
    cluster.run_cli("delete", "large")
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline and fragments & cluster.list_files("fragment"):
        cluster.restart_process(cluster.gateway)
        time.sleep(3)
    check_behavior(not fragments & cluster.list_files("fragment"), "the content is still stored")


def test_rotate_key_ends_while_a_server_has_a_full_disk(cluster):
    cluster.install_next_key()
    store_large_file(cluster)
    cluster.limit_file_size(cluster.servers[2], 0)
    result = cluster.try_cli("rotate-key", timeout=40)
    check_behavior(result.returncode == 0 and not cluster.is_rotating(), result.stderr)


@known_bug("slow-download-blocks-rotation")
def test_rotation_finishes_during_a_slow_download(cluster):
    # The file exceeds the gateway's read-ahead and the sockets' buffers.
    cluster.upload_file("large", b"\0\0" + os.urandom(80 * MIB))
    cluster.install_next_key()
    headers = {"Authorization": f"Bearer {cluster.create_api_key('reader', '--scope=read')}"}
    url = f"{cluster.url}/v1/documents/large/content"
    with cluster.client.stream("GET", url, headers=headers) as response:
        assert response.status_code == 200
        chunks = response.iter_bytes(64 << 10)
        rotation = cluster.spawn_child(
            [cluster.command[0], "rotate-key"], env=os.environ | cluster.build_variables()
        )

        def read_chunk_and_poll_rotation():
            next(chunks)
            return rotation.poll() is not None

        has_finished = wait_until(read_chunk_and_poll_rotation, timeout=10)
    assert rotation.wait(TIMEOUT_SECONDS) == 0
    check_behavior(has_finished, "rotate-key ended only after the download")
