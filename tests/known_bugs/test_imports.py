"""Imports of unusual input, and imports that overlap with other requests or with faults."""

import base64
import contextlib
import http.client
import json
import random
import re
import time
from urllib.parse import urlsplit

import pytest
from harness import MIB, check_behavior, encode_lines, wait_until, write_file
from proxies import ServerRelays, start_http_proxy


def build_documents(count, text="lease"):
    return [{"id": f"case-{index}", "text": text} for index in range(count)]


def try_import(cluster, directory, content, *options, url=None):
    path = write_file(directory / "documents.jsonl", content)
    return cluster.try_cli("import", path, *options, url=url)


def create_restricted_key(cluster):
    """The imports of this key apply in checked batches of 1,000 lines."""
    return cluster.create_api_key("loader", "--scope=write", "--deny=client:orion")


@pytest.mark.parametrize("path", ["atomic", "bulk", "batches"])
def test_only_the_last_line_of_an_id_needs_content(cluster, directory, path):
    options = ["--api-key", create_restricted_key(cluster)] if path == "batches" else []
    filler = build_documents(0 if path == "atomic" else 4000)

    def import_lines(first, last):
        return try_import(cluster, directory, encode_lines([first, *filler, last]), *options)

    for _ in range(2):
        result = import_lines({"id": "memo"}, {"id": "memo", "text": "harbor"})
        assert result.returncode == 0, result.stderr
    assert "line 1:" in import_lines({"id": "memo", "text": ""}, {"id": "other"}).stderr
    assert cluster.run_cli("get", "memo") == "harbor"
    assert "would erase" in import_lines({"id": "new", "text": "harbor"}, {"id": "new"}).stderr
    for _ in range(2):
        assert import_lines({"id": "blank", "text": ""}, {"id": "other"}).returncode == 0


def test_import_names_the_first_invalid_line(cluster, directory):
    cluster.import_documents(build_documents(1000))
    content = encode_lines({"id": f"case-{index}"} for index in range(1000))
    message = try_import(cluster, directory, content).stderr
    check_behavior("line 1:" in message, message)


def test_import_in_batches_names_the_line_of_the_file(cluster, directory):
    content = encode_lines(build_documents(29_000, "x " * 500)) + b"{invalid\n"
    options = ["--api-key", create_restricted_key(cluster), "--start-line=5001"]
    result = try_import(cluster, directory, content, *options)
    assert result.returncode == 1
    check_behavior(re.findall(r"line (\d+):", result.stderr) == ["29001"], result.stderr)


def test_import_fails_if_its_file_is_truncated_between_batches(cluster, directory):
    def truncate_input(path, _):
        if path.startswith("/v1/import?"):
            write_file(directory / "documents.jsonl", "")

    url = start_http_proxy(cluster.gateway, on_reply=truncate_input)
    content = encode_lines(build_documents(30_000, "lease " * 20))
    result = try_import(cluster, directory, content, "--batch-mib=1", url=url)
    stored_count = len(cluster.search_ids("lease"))
    check_behavior(result.returncode != 0 or stored_count == 30_000, stored_count)


def test_line_with_empty_text_erases_no_content(cluster, directory):
    cluster.upload_file("lease.txt", b"harbor lease")
    try_import(cluster, directory, encode_lines([{"id": "lease.txt", "text": ""}]))
    check_behavior(cluster.run_cli("get", "lease.txt") == "harbor lease", "the file is erased")


def test_invalid_utf16_is_refused(cluster, directory):
    lines = '{"id": "M\udcfcller", "text": "name"}\n{"id": "M\udcf6ller", "text": "name"}\n'
    result = try_import(cluster, directory, lines.encode("utf-16", "surrogatepass"))
    ids = cluster.search_ids("name")
    check_behavior(result.returncode != 0 or len(ids) == 2, ids)


def test_different_imports_with_the_same_first_document_both_apply(cluster):
    api_key, documents = create_restricted_key(cluster), build_documents(20_000, "x " * 500)

    def generate_content():
        yield encode_lines(documents[:-1])
        assert wait_until(lambda: cluster.get_labels("case-0") is not None, 25)
        cluster.import_documents([documents[0], {"id": "other"}])
        yield encode_lines(documents[-1:])

    response = cluster.send_request("POST", "/v1/import", generate_content(), api_key)
    check_behavior(response.status_code == 200, response.text)


def test_document_that_is_deleted_during_its_import_stays_deleted(cluster):
    cluster.put_document("case-0", "draft")

    def generate_content():
        yield encode_lines(build_documents(1))
        assert wait_until(lambda: "import" in cluster.get_status()["active_tasks"], 25)
        cluster.run_cli("delete", "case-0")
        # Another import seals the delete.
        cluster.request_json("POST", "/v1/import", b'{"id": "other"}')

    cluster.request_json("POST", "/v1/import", generate_content())
    check_behavior(cluster.get_labels("case-0") is None, "the deleted document exists")


def test_import_stores_nothing_after_its_gateway_was_cut_off_for_14_seconds(cluster):
    def generate_content():
        yield encode_lines(build_documents(1))
        assert wait_until(lambda: "import" in cluster.get_status()["active_tasks"], 25)
        leader = cluster.servers[cluster.get_status()["leader"] - 1]
        relays.block_links(cluster.gateway, cluster.servers)
        time.sleep(7)
        cluster.restart_process(leader)
        time.sleep(7)
        relays.unblock_links()
        time.sleep(1)

    with ServerRelays(cluster) as relays:
        status = cluster.get_status_code("POST", "/v1/import", generate_content())
    check_behavior(status != 200, status)


def test_import_continues_while_disks_are_replaced_one_at_a_time(cluster):
    def wait_for_tolerated_losses(count):
        assert wait_until(lambda: cluster.get_status()["tolerated_server_losses"] == count)

    def generate_content():
        generator = random.Random(1)
        file = {"name": "scan.bin", "media_type": "application/octet-stream", "words": ["scan"]}
        # The parser reads ahead, so the input before the first pack has no fixed size.
        while not cluster.list_files("fragment", MIB):
            assert len(ids) < 8000, "no pack was uploaded"
            ids.append(f"scan-{len(ids)}")
            content = base64.b64encode(generator.randbytes(MIB // 16)).decode()
            yield encode_lines([{"id": ids[-1], "file": file | {"content_base64": content}}])
        assert wait_until(lambda: len(cluster.list_files("fragment", MIB)) >= 2, 25)
        for server in cluster.servers[:2]:
            cluster.erase_disk(server)
            wait_for_tolerated_losses(0)
            cluster.restart_process(server)
            yield b"\n"
            wait_for_tolerated_losses(1)
            yield b"\n"

    ids = []
    response = cluster.send_request("POST", "/v1/import", generate_content())
    assert response.status_code in (200, 503), response.text
    assert cluster.search_ids("scan") == set(ids if response.status_code == 200 else [])
    check_behavior(response.status_code == 200, response.text)


@pytest.mark.parametrize("writer", ["walled", "other"])
def test_retry_stores_a_line_that_a_concurrent_put_could_not_replace(cluster, walled_key, writer):
    api_key = walled_key if writer == "walled" else cluster.create_api_key(writer, "--scope=write")
    labels_by_id = {"memo": ["client:acme"], "walled": ["client:acme", "old"], "open": ["old"]}
    line = encode_lines(
        [{"id": name, "keywords": labels, "text": "final"} for name, labels in labels_by_id.items()]
    )
    headers = {"Idempotency-Key": "import-1"}

    def generate_content():
        yield line[:1]
        assert wait_until(lambda: cluster.request_json("GET", "/v1/jobs")["jobs"], 25)
        cluster.restart_process(cluster.gateway)

    assert cluster.get_status_code("POST", "/v1/import", generate_content(), headers=headers) == 0
    cluster.wait_until_ready()
    cluster.put_document("memo", "draft", api_key=api_key)
    if writer == "other":
        # These puts could have replaced their lines, so the retry keeps them.
        cluster.put_document("walled", "kept", ["client:acme", "new"], api_key=api_key)
        cluster.put_document("open", "kept", ["client:acme"], api_key=api_key)
    cluster.request_json("POST", "/v1/import", line, headers=headers)
    assert cluster.search_ids("kept") == ({"walled", "open"} if writer == "other" else set())
    labels = cluster.get_labels("memo")
    check_behavior(labels == ["client:acme"], labels)
    assert cluster.get_status_code("PUT", "/v1/documents/memo", {"text": "draft"}, api_key) == 403


def export_mailbox(cluster):
    """Return the exported lines of a mailbox and of its two messages, which are then deleted."""
    message = "From a@a.example Thu Mar  4 10:00:00 2021\nFrom: a@a.example\nSubject: lease {}\n\n"
    cluster.upload_file("a.mbox", (message.format("one") + message.format("two")).encode())
    lines = map(json.loads, cluster.send_request("GET", "/v1/export").content.splitlines())
    cluster.run_cli("delete", "a.mbox")
    return sorted(lines, key=lambda line: line["id"])


@pytest.mark.parametrize("is_atomic", ["true", "false"])
def test_import_reports_a_container_until_it_has_all_members(cluster, is_atomic):
    container, first, second = export_mailbox(cluster)
    path = f"/v1/import?atomic={is_atomic}"
    reply = cluster.request_json("POST", path, encode_lines([container, first]))
    assert reply.get("incomplete_containers") == [{"id": "a.mbox", "expected_member_count": 2}]
    reply = cluster.request_json("POST", path, encode_lines([container, second]))
    assert reply == {"imported": 2}


def test_delete_of_an_absent_container_during_an_import_takes_its_members(cluster):
    _, first, _ = export_mailbox(cluster)
    # The first request stands for the parts that the second, which stays open, has published.
    cluster.request_json("POST", "/v1/import", encode_lines([first]))
    connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc)
    headers = {"Authorization": f"Bearer {cluster.api_key}", "Content-Length": "100"}
    with contextlib.closing(connection):
        connection.request("POST", "/v1/import", b"{", headers)
        assert wait_until(lambda: "running" in cluster.run_cli("job", "list"))
        status = cluster.get_status_code("DELETE", "/v1/documents/a.mbox")
        check_behavior(status == 200 and not cluster.search_ids("lease"), "the member is stored")


def test_delete_of_an_absent_container_obeys_the_walls_and_holds_of_its_members(
    cluster, walled_key
):
    _, first, second = export_mailbox(cluster)
    # These are what a failed import leaves: one in a run, and one in the log.
    cluster.request_json("POST", "/v1/import", encode_lines([first, second]))
    cluster.run_cli("label", second["id"], "--add=client:acme")
    assert cluster.get_status_code("DELETE", "/v1/documents/a.mbox", api_key=walled_key) == 403
    cluster.run_cli("hold", "create", "suit", "one OR two")
    assert cluster.get_status_code("DELETE", "/v1/documents/a.mbox") == 409
    assert len(cluster.search_ids("lease")) == 2
    cluster.run_cli("hold", "release", "suit")
    cluster.run_cli("delete", "a.mbox")
    assert not cluster.search_ids("lease") and not cluster.run_cli("export").strip()


def test_exported_message_file_without_its_analysis_is_refused(cluster, directory):
    head = "From: a@a.example\nSubject: Offer\nContent-Type: multipart/mixed; boundary=b\n\n"
    attachment = "--b\nContent-Disposition: attachment; filename=terms.txt\n\nrebate\n--b--\n"
    write_file(directory / "offer.eml", head + "--b\n\ncover\n" + attachment)
    cluster.run_cli("add", "offer.eml", "--expand-attachments", cwd=directory)
    lines = map(json.loads, cluster.send_request("GET", "/v1/export").content.splitlines())
    (line,) = (line for line in lines if line["id"] == "offer.eml")
    cluster.run_cli("delete", "offer.eml")
    del line["analysis"]
    assert cluster.get_status_code("POST", "/v1/import", encode_lines([line])) == 400


def test_import_command_fails_only_if_no_batch_has_a_member(cluster, directory):
    container, first, second = export_mailbox(cluster)
    # The members are in a later batch than their container.
    lines = [container, {"id": "filler", "text": "filler " * 200_000}, first]
    path = write_file(directory / "export.jsonl", encode_lines(lines))
    result = cluster.try_cli("import", path, "--batch-mib=1")
    assert result.returncode != 0
    assert '"a.mbox" lacks 1 of 2 members' in result.stderr
    cluster.run_cli("import", write_file(path, encode_lines([*lines, second])), "--batch-mib=1")
    assert len(cluster.search_ids("lease")) == 2
