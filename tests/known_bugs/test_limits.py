"""Requests that exhaust a gateway or wait without end."""

import contextlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (
    MIB,
    SMALL_SEGMENTS,
    check_behavior,
    known_bug,
    update_gateway_settings,
    write_file,
)
from proxies import open_connection


def start_download(cluster, path, api_key):
    """Return a connection from which only the status has been read."""
    connection = open_connection(cluster.gateway)
    request = f"GET {path} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {api_key}\r\n\r\n"
    connection.sendall(request.encode())
    assert connection.recv(12).endswith(b"200")
    return connection


def test_concurrent_uploads_succeed_under_an_address_space_limit(cluster):
    # 256 arenas are the default of glibc on 32 cores.
    cluster.restart_process(
        cluster.gateway, "ulimit -v 6000000; export MALLOC_ARENA_MAX=256"
    )
    cluster.wait_until_ready()
    files = {"file": ("page.html", b"<html><p>" + b"lease of the premises " * 20_000)}

    def upload_page(index):
        return cluster.get_status_code(
            "PUT", f"/v1/documents/{index}", files=files, timeout=30
        )

    with ThreadPoolExecutor(48) as executor:
        statuses = set(executor.map(upload_page, range(96)))
    check_behavior(statuses <= {200, 429}, statuses)


def test_upload_gets_a_reply_while_another_user_does_not_read_a_download(start_cluster):
    cluster = start_cluster(settings={"memory_budget_bytes": 1024 * MIB})
    files = {"file": ("video.bin", b"\0\0" + os.urandom(64 * MIB))}
    cluster.request_json("PUT", "/v1/documents/video", files=files)
    with start_download(
        cluster, "/v1/documents/video/content", cluster.create_api_key("reader")
    ):
        status = cluster.get_status_code(
            "PUT", "/v1/documents/copy", files=files, timeout=45
        )
    check_behavior(status in (200, 429), status)


def test_unread_backups_release_their_slots_after_300_seconds(cluster, directory):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    clock_path = write_file(directory / "clock", "+0")
    variables = (
        f"LD_PRELOAD={library} FAKETIME_TIMESTAMP_FILE={clock_path} FAKETIME_NO_CACHE=1"
    )
    cluster.upload_file("video", b"\0\0" + os.urandom(64 * MIB))
    cluster.restart_process(
        cluster.gateway, f"export {variables} FAKETIME_DONT_FAKE_MONOTONIC=0"
    )
    cluster.wait_until_ready()
    with contextlib.ExitStack() as stack:
        for _ in range(8):
            stack.enter_context(start_download(cluster, "/v1/backup", cluster.api_key))
        time.sleep(5)
        assert cluster.get_status_code("GET", "/v1/backup") == 429
        for seconds in range(5, 400, 5):
            write_file(directory / "next-clock", f"+{seconds}").rename(clock_path)
            time.sleep(0.3)
        status = cluster.get_status_code("GET", "/v1/backup")
    check_behavior(status != 429, status)


def put_table(cluster):
    """Put a text of 458,752 distinct words, and return the status."""
    text = " ".join(f"{index:x}" for index in range(0x10000, 0x80000))
    return cluster.get_status_code("PUT", "/v1/documents/table", {"text": text})


def check_peak_memory(cluster):
    status = Path(f"/proc/{cluster.gateway['pid']}/status").read_text()
    peak_bytes = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024
    check_behavior(peak_bytes < 192 * MIB, peak_bytes)


def test_document_of_distinct_words_stays_near_the_memory_budget(start_cluster):
    cluster = start_cluster(
        settings={"memory_budget_bytes": 128 * MIB, **SMALL_SEGMENTS}
    )
    if put_table(cluster) != 413:
        cluster.request_json("POST", "/v1/compact")
    check_peak_memory(cluster)


@known_bug("memory-budget-is-not-enforced")
def test_stored_document_of_distinct_words_stays_near_a_lowered_memory_budget(
    start_cluster,
):
    cluster = start_cluster(settings={"indexer": {"enabled": False}})
    assert put_table(cluster) == 200
    settings = {"memory_budget_bytes": 128 * MIB, **SMALL_SEGMENTS}
    update_gateway_settings(Path(cluster.gateway["command"][2]), settings)
    cluster.restart_process(cluster.gateway)
    cluster.wait_until_ready()
    cluster.request_json("POST", "/v1/compact")
    check_peak_memory(cluster)


def test_small_put_succeeds_after_a_large_put_of_another_user(cluster):
    api_key = cluster.create_api_key("writer", "--scope", "write")
    labels = [f"k{index:x<249}" for index in range(110_000)]
    cluster.put_document("large", "lease", labels)
    status = cluster.get_status_code(
        "PUT", "/v1/documents/small", {"text": "lease"}, api_key
    )
    assert status in (200, 429)
    check_behavior(status == 200, status)


def test_undecided_proximity_in_many_documents_is_refused(cluster):
    cluster.import_documents(
        {"id": str(index), "text": "aa " * 11} for index in range(5000)
    )
    chain = " w/99 ".join(["aa"] * 6)
    search = {"query": f"({chain}) w/99 ({chain})"}
    status = cluster.get_status_code("POST", "/v1/search", search, timeout=60)
    assert status == 400
