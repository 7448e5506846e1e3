"""Requests that exhaust a gateway or wait without end. Every gateway has `GATEWAY_LIMITS`."""

import base64
import contextlib
import csv
import functools
import io
import json
import os
import random
import re
import socket
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from email.message import EmailMessage
from pathlib import Path

import psutil
import pytest
from harness import (
    MIB,
    SMALL_SEGMENTS,
    check_behavior,
    encode_lines,
    known_bug,
    update_gateway_settings,
    wait_until,
    write_file,
)
from proxies import open_connection

# 4 GiB of address space, and CPU seconds, which depend less on the machine's load than a timeout.
GATEWAY_LIMITS = "ulimit -v 4194304 && ulimit -t 180"


@pytest.fixture
def start_cluster(start_cluster):
    return functools.partial(start_cluster, gateway_limits=GATEWAY_LIMITS)


def get_cpu_seconds(cluster):
    times = psutil.Process(cluster.gateway["pid"]).cpu_times()
    return times.user + times.system


def start_download(cluster, path, api_key):
    """Return a connection from which only the status has been read."""
    connection = open_connection(cluster.gateway)
    request = f"GET {path} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {api_key}\r\n\r\n"
    connection.sendall(request.encode())
    assert connection.recv(12).endswith(b"200")
    return connection


def test_concurrent_uploads_succeed_under_an_address_space_limit(cluster):
    # 256 arenas are the default of glibc on 32 cores.
    cluster.restart_process(cluster.gateway, "export MALLOC_ARENA_MAX=256")
    cluster.wait_until_ready()
    files = {"file": ("page.html", b"<html><p>" + b"lease of the premises " * 20_000)}

    def upload_page(index):
        return cluster.get_status_code("PUT", f"/v1/documents/{index}", files=files, timeout=30)

    with ThreadPoolExecutor(48) as executor:
        statuses = set(executor.map(upload_page, range(96)))
    check_behavior(statuses <= {200, 429}, statuses)


def test_upload_gets_a_reply_while_another_user_does_not_read_a_download(start_cluster):
    cluster = start_cluster(settings={"memory_budget_bytes": 1024 * MIB})
    files = {"file": ("video.bin", b"\0\0" + os.urandom(64 * MIB))}
    cluster.request_json("PUT", "/v1/documents/video", files=files)
    with start_download(cluster, "/v1/documents/video/content", cluster.create_api_key("reader")):
        status = cluster.get_status_code("PUT", "/v1/documents/copy", files=files, timeout=45)
    check_behavior(status in (200, 429), status)


def test_unread_backups_release_their_slots_after_300_seconds(start_cluster, directory):
    # The default budget under `GATEWAY_LIMITS` admits fewer backups than there are slots.
    cluster = start_cluster(settings={"memory_budget_bytes": 8192 * MIB})
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    clock_path = write_file(directory / "clock", "+0")
    variables = f"LD_PRELOAD={library} FAKETIME_TIMESTAMP_FILE={clock_path} FAKETIME_NO_CACHE=1"
    cluster.upload_file("video", b"\0\0" + os.urandom(64 * MIB))
    cluster.restart_process(cluster.gateway, f"export {variables} FAKETIME_DONT_FAKE_MONOTONIC=0")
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


def put_table(cluster, word_count=458_752):
    """Put a text of `word_count` distinct words, and return the status."""
    text = " ".join(f"{0x10000 + index:x}" for index in range(word_count))
    return cluster.get_status_code("PUT", "/v1/documents/table", {"text": text})


def check_peak_memory(cluster, max_bytes=192 * MIB):
    status = Path(f"/proc/{cluster.gateway['pid']}/status").read_text()
    peak_bytes = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024
    check_behavior(peak_bytes < max_bytes, peak_bytes)


def test_document_of_distinct_words_stays_near_the_memory_budget(start_cluster):
    cluster = start_cluster(settings={"memory_budget_bytes": 128 * MIB, **SMALL_SEGMENTS})
    if put_table(cluster) != 413:
        cluster.request_json("POST", "/v1/compact")
    check_peak_memory(cluster)


def merge_table_under_a_lowered_budget(start_cluster, word_count):
    cluster = start_cluster(settings={"indexer": {"enabled": False}})
    assert put_table(cluster, word_count) == 200
    settings = {"memory_budget_bytes": 128 * MIB, **SMALL_SEGMENTS}
    update_gateway_settings(Path(cluster.gateway["command"][2]), settings)
    cluster.restart_process(cluster.gateway)
    cluster.wait_until_ready()
    cluster.request_json("POST", "/v1/compact")
    check_peak_memory(cluster)


def test_stored_document_of_200000_words_stays_near_a_lowered_memory_budget(start_cluster):
    merge_table_under_a_lowered_budget(start_cluster, 200_000)


def test_stored_document_of_fewer_distinct_words_stays_near_a_lowered_memory_budget(start_cluster):
    merge_table_under_a_lowered_budget(start_cluster, 458_752)


@known_bug("memory-budget-is-not-enforced")
def test_stored_document_of_distinct_words_stays_near_a_lowered_memory_budget(start_cluster):
    merge_table_under_a_lowered_budget(start_cluster, 900_000)


def test_small_put_succeeds_after_a_large_put_of_another_user(cluster):
    api_key = cluster.create_api_key("writer", "--scope", "write")
    labels = [f"k{index:x<249}" for index in range(110_000)]
    cluster.put_document("large", "lease", labels)
    status = cluster.get_status_code("PUT", "/v1/documents/small", {"text": "lease"}, api_key)
    assert status in (200, 429)
    check_behavior(status == 200, status)


def test_undecided_proximity_in_many_documents_is_refused(cluster):
    chain = " w/99 ".join(["aa"] * 6)
    search = {"query": f"({chain}) w/99 ({chain})"}
    gateway = psutil.Process(cluster.gateway["pid"])
    cpu_seconds = []
    for text_count in [50, 5000]:
        documents = ({"id": str(index), "text": "aa " * 11} for index in range(text_count))
        cluster.import_documents(documents)
        start_seconds = gateway.cpu_times().user
        assert cluster.get_status_code("POST", "/v1/search", search) == 400
        cpu_seconds.append(gateway.cpu_times().user - start_seconds)
    # A refusal that follows the steps of every text takes 100 times as long.
    assert cpu_seconds[1] < 10 * cpu_seconds[0]


def test_wall_and_hold_on_a_nested_proximity_are_refused(cluster):
    query = "aa w/9 bb w/9 cc"
    wall = {"deny": [query], "everyone": True}
    assert cluster.get_status_code("PUT", "/v1/walls/lease", wall) == 400
    assert cluster.get_status_code("POST", "/v1/holds", {"name": "lease", "query": query}) == 400


def test_tables_of_distinct_words_are_sealed_within_the_memory_budget(start_cluster):
    cluster = start_cluster(
        settings={"memory_budget_bytes": 448 * MIB, "indexer": {"enabled": False}}
    )
    generator = random.Random(1)
    last_words = []
    for index in range(8):
        words = [f"x{generator.getrandbits(32):08x}" for _ in range(160_000)]
        cluster.put_document(str(index), " ".join(words))
        last_words.append(words[-1])
    cluster.request_json("POST", "/v1/compact")
    assert cluster.get_status()["tail_operations"] == 0
    for index, word in enumerate(last_words):
        assert cluster.search_ids(word) == {str(index)}
    check_peak_memory(cluster, 448 * MIB)


def test_word_inside_another_occurrence_of_itself_is_sealed(start_cluster):
    cluster = start_cluster(settings=SMALL_SEGMENTS)
    cluster.put_document("nested", ("-\n".join(["x" * 256] * 3) + " ") * 40_000 + "lease")
    cluster.request_json("POST", "/v1/compact")
    assert cluster.get_status()["segment_count"] > 0
    assert cluster.search_ids("lease") == {"nested"}


def test_search_with_repeated_alternatives_is_answered(cluster):
    cluster.put_document("transcript", "the witness said " * 200_000 + "the contract")
    alternatives = "|".join(["the"] * 2000)
    assert cluster.search_ids(f"({alternatives}) w/5 contract") == {"transcript"}


def send_concurrently(cluster, path, body, request_count):
    """Return the statuses of `request_count` equal POST requests."""
    with ThreadPoolExecutor(request_count) as executor:
        return set(
            executor.map(
                lambda _: cluster.get_status_code("POST", path, body), range(request_count)
            )
        )


def test_multi_searches_of_label_ranges_are_answered_or_refused(cluster):
    body = {"searches": [{"query": "a" * 240 + ":1..4096"}] * 256}
    assert send_concurrently(cluster, "/v1/multi-search", body, 48) <= {200, 413, 429}
    assert cluster.search_ids("a:1..4096") == set()


def test_multi_searches_of_date_ranges_are_answered(cluster):
    query = " OR ".join(["date:2000-01-01..2011-01-01"] * 4000)
    for _ in range(8):
        cluster.request_json("POST", "/v1/multi-search", {"searches": [{"query": query}] * 8})


def test_too_many_directory_labels_are_refused(cluster):
    directories = [f"h:/{index}{'x' * 4000}/" for index in range(120)]
    body = {
        "directories": [{"directory": path, "find_required": False} for path in directories],
        "rules": [
            {"directory": "h:/", "keywords": [], "path_labels": f"{{a{index}}}"}
            for index in range(8000)
        ],
        "labels": [],
    }
    assert cluster.get_status_code("POST", "/v1/directory-labels", body) == 413


def test_walls_of_too_many_range_values_are_refused(cluster):
    statuses = set()
    for wall_index in range(4):
        wall = {
            "deny": [f"m{wall_index}x{index}:1..4096" for index in range(512)],
            "everyone": True,
        }
        statuses.add(cluster.get_status_code("PUT", f"/v1/walls/ranges-{wall_index}", wall))
    assert statuses == {413}


def test_phrase_with_a_prefix_of_serial_numbers_is_answered(cluster):
    def build_text(index):
        word = "privileged" if index == 7 else "page"
        return " ".join(f"acme{index * 200 + page:08} {word}" for page in range(200))

    cluster.import_documents({"id": str(index), "text": build_text(index)} for index in range(5000))
    assert cluster.get_status()["segment_count"] > 0
    for query in ['"acme* privileged"', "acme* w/5 privileged"]:
        assert cluster.search_ids(query) == {"7"}


def build_message(page_count):
    """Return the `files` of an upload, whose last attachment has the word `indemnity`."""
    content = io.BytesIO()
    with zipfile.ZipFile(content, "w", zipfile.ZIP_DEFLATED) as archive:
        for index in range(page_count):
            archive.writestr(f"{index}.html", "<p>The parties agree</p>" * 40)
        archive.writestr("last.txt", "indemnity")
    message = EmailMessage()
    message["From"], message["To"], message["Subject"] = "a@a.example", "b@a.example", "Closing"
    message.add_attachment(
        content.getvalue(), maintype="application", subtype="zip", filename="closing.zip"
    )
    return {"file": ("closing.eml", message.as_bytes())}


def terminate_parsers(cluster):
    for child in psutil.Process(cluster.gateway["pid"]).children():
        with contextlib.suppress(psutil.Error):
            if "extract-text" in child.cmdline():
                child.terminate()


def test_upload_whose_parser_is_terminated_gets_503(cluster):
    upload = functools.partial(
        cluster.get_status_code, "PUT", "/v1/documents/closing", files=build_message(4000)
    )
    with ThreadPoolExecutor(1) as executor:
        status = executor.submit(upload)
        while not status.done():
            terminate_parsers(cluster)
            time.sleep(0.005)
    assert status.result() == 503
    assert cluster.get_labels("closing") is None
    assert upload() == 200
    assert cluster.search_ids("indemnity") == {"closing"}


def test_upload_keeps_its_text_beside_more_connections_than_descriptors(cluster):
    cluster.restart_process(cluster.gateway, "ulimit -n 512")
    cluster.wait_until_ready()
    with contextlib.ExitStack() as stack:
        for _ in range(600):
            stack.enter_context(open_connection(cluster.gateway))
        cluster.request_json("PUT", "/v1/documents/closing", files=build_message(1), timeout=60)
        assert cluster.search_ids("indemnity") == {"closing"}


def test_export_of_a_large_file_is_imported_with_the_same_budget(start_cluster):
    cluster = start_cluster(settings={"memory_budget_bytes": 512 * MIB})
    content = b"\0\0" + random.Random(1).randbytes(20 * MIB)
    cluster.upload_file("video", content)
    export = cluster.send_request("GET", "/v1/export").content
    cluster.request_json("DELETE", "/v1/documents/video")
    cluster.request_json("POST", "/v1/import", export)
    assert cluster.send_request("GET", "/v1/documents/video/content").content == content


def test_restore_does_not_wait_for_its_own_memory(start_cluster):
    cluster = start_cluster(settings={"memory_budget_bytes": 256 * MIB})
    cluster.put_document("transcript", "lease " * 1_040_000)
    backup = cluster.send_request("GET", "/v1/backup").content
    cluster.request_json("DELETE", "/v1/documents/transcript")
    cluster.request_json("POST", "/v1/restore", backup)
    assert cluster.search_ids("lease") == {"transcript"}


def test_deletion_by_query_keeps_a_file_whose_members_repeat_its_text(cluster):
    members = [{"parts": {"start": 0, "end": 1}}] * 20_000
    file = {
        "name": "mailbox.mbox",
        "media_type": "application/mbox",
        "extracted": {"text": "Lease, " * 200_000, "members": members},
        "content_base64": base64.b64encode(b"From ").decode(),
    }
    cluster.import_documents([{"id": "mailbox", "file": file}])
    assert wait_until(lambda: cluster.get_status()["outdated_document_count"] == 0)
    cluster.request_json("POST", "/v1/delete-by-query", {"query": "lease", "dry_run": True})
    assert cluster.search_ids("lease") == {"mailbox"}


def abandon_search(
    start_cluster, is_sealed=False, padding_bytes=0, pipelined_bytes=0, reads_input=True
):
    """Return the CPU seconds that a slow search uses after its client has closed, up to about 8."""
    cluster = start_cluster(settings={"indexer": {"enabled": False, "min_segment_pairs": 1 << 40}})
    cluster.put_document("transcript", "aa bb cc dd " * 500_000)
    if is_sealed:
        cluster.request_json("POST", "/v1/compact")

    def format_request(route, body):
        head = f"{route} HTTP/1.1\r\nHost: gateway\r\nContent-Length: {len(body)}\r\n"
        head += f"Content-Type: application/json\r\nAuthorization: Bearer {cluster.api_key}\r\n\r\n"
        return (head + body).encode()

    def is_idle_or_over_limit():
        before = get_cpu_seconds(cluster)
        time.sleep(2)
        return get_cpu_seconds(cluster) - before < 0.1 or before - closing_seconds >= 8

    query = " OR ".join(f"(dd pre/1 cc w/{distance} aa)" for distance in range(1, 91))
    search = format_request("POST /v1/search", json.dumps({"query": query}) + " " * padding_bytes)
    start_seconds = get_cpu_seconds(cluster)
    with open_connection(cluster.gateway) as connection:
        connection.sendall(search)
        assert wait_until(lambda: get_cpu_seconds(cluster) > start_seconds + 1)
        connection.setblocking(False)
        if pipelined_bytes:
            # This sends only what fits the buffers of both sockets.
            connection.send(format_request("PUT /v1/documents/next", " " * pipelined_bytes))
            time.sleep(1)
        if reads_input:
            # A client that has read all input closes without a reset.
            with contextlib.suppress(BlockingIOError):
                connection.recv(16)
    closing_seconds = get_cpu_seconds(cluster)
    assert wait_until(is_idle_or_over_limit)
    return get_cpu_seconds(cluster) - closing_seconds


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"is_sealed": True},
        {"padding_bytes": 200_000},
        {"pipelined_bytes": 20_000},
        {"pipelined_bytes": 16 * MIB, "reads_input": False},
    ],
)
def test_abandoned_search_stops_within_a_long_text(start_cluster, options):
    assert abandon_search(start_cluster, **options) < 8


def test_search_stops_when_a_client_reads_and_closes_behind_a_large_request(start_cluster):
    cpu_seconds = abandon_search(start_cluster, pipelined_bytes=16 * MIB)
    check_behavior(cpu_seconds < 2, f"the search used {cpu_seconds} CPU seconds after the close")


@pytest.mark.parametrize("version", ["1.0", "1.1"])
def test_client_that_half_closes_gets_the_reply_to_a_slow_search(cluster, version):
    body = json.dumps({"query": "lease"})
    head = f"POST /v1/search HTTP/{version}\r\nHost: gateway\r\nContent-Length: {len(body)}\r\n"
    head += f"Authorization: Bearer {cluster.api_key}\r\n\r\n"
    cluster.put_document("memo", "lease")
    servers = [psutil.Process(server["pid"]) for server in cluster.servers]
    # The search waits for its barrier until these bytes have probed the client.
    probe = b"HTTP/1.1 " if version == "1.1" else b"HT"
    with open_connection(cluster.gateway) as connection, connection.makefile("rb") as reader:
        for server in servers:
            server.suspend()
        connection.sendall((head + body).encode())
        connection.shutdown(socket.SHUT_WR)
        reply = reader.read(len(probe))
        for server in servers:
            server.resume()
        reply += reader.read()
    interim = rb"(HTTP/1\.1 100 Continue\r\n\r\n)*" if version == "1.1" else b""
    assert re.fullmatch(interim + rb"HTTP/%s (200|503) .*\}" % version.encode(), reply, re.DOTALL)


def test_concurrent_saves_through_two_gateways_keep_the_limit_of_saved_matches(start_cluster):
    cluster = start_cluster(1, 2)

    def save_search(index):
        body = {"query": "lease", "max_matches": 100_000}
        path = f"/v1/saved-searches/{index}"
        return cluster.get_status_code("PUT", path, body, gateway_index=index % 2)

    with ThreadPoolExecutor(24) as executor:
        statuses = sorted(executor.map(save_search, range(24)))
    check_behavior(statuses == [200] * 10 + [413] * 14, statuses)
    assert len(cluster.request_json("GET", "/v1/saved-searches")["saved_searches"]) == 10


def test_atomic_import_above_the_share_of_its_user_gets_413(start_cluster):
    cluster = start_cluster(1, settings={"memory_budget_bytes": 128 * MIB})
    lines = encode_lines({"id": str(index), "text": "lease " * 200_000} for index in range(4))
    status = cluster.get_status_code("POST", "/v1/import?atomic=true", lines)
    check_behavior(status == 413, status)


def test_manifest_above_its_buffer_has_every_label_in_the_order_of_the_ids(start_cluster):
    cluster = start_cluster(1)
    labels = {
        f"{index:02}": [f"n{index}:{part:y<240}" for part in range(400)] for index in range(60)
    }
    cluster.import_documents({"id": key, "keywords": ["all", *labels[key]]} for key in labels)
    response = cluster.send_request("POST", "/v1/export-by-query", {"query": "all"})
    manifest = zipfile.ZipFile(io.BytesIO(response.content)).read("manifest.csv")
    rows = csv.DictReader(io.StringIO(manifest.decode("utf-8-sig")))
    assert [(row["id"], row["keywords"].split("\n")[1:]) for row in rows] == list(labels.items())
