"""The Python client and the HTTP API."""

import contextlib
import itertools
import json
import os
import socket
import subprocess

from harness import BINARY, check_behavior, write_file
from proxies import open_connection, start_http_proxy, start_thread

from sealdex import Client, Put, SealdexError


@contextlib.contextmanager
def check_error_type():
    try:
        yield
    except SealdexError:
        pass
    except Exception as error:
        check_behavior(False, repr(error))


def test_truncated_reply_raises_the_error_of_the_client(cluster):
    url = start_http_proxy(cluster.gateway, on_reply=lambda _, body: body[:5])
    with Client(url, cluster.api_key, retry_timeout=1) as client, check_error_type():
        client.search_documents(["lease"])


def test_truncated_reply_is_retried_on_the_next_gateway(cluster):
    cluster.put_document("memo", "lease")
    url = start_http_proxy(cluster.gateway, on_reply=lambda _, body: body[:5])
    with Client(f"{url},{cluster.url}", cluster.api_key) as client:
        assert client.search_documents(["lease"]).ids == ["memo"]


def test_file_that_grows_during_its_upload_is_sent_again(cluster, directory, monkeypatch):
    path = directory / "log.txt"
    path.write_text("first second")
    # The length is measured before the last word was appended.
    lengths = iter([len("first")])
    monkeypatch.setattr(
        "httpx._multipart.peek_filelike_length", lambda _: next(lengths, path.stat().st_size)
    )
    with Client(cluster.url, cluster.api_key) as client:
        client.upload_file("log", path)
        assert next(lengths, None) is None
        assert client.get_content("log") == b"first second"


def test_exported_archive_is_private(cluster, directory):
    cluster.put_document("memo", "privileged")
    umask = os.umask(0o022)
    try:
        with Client(cluster.url, cluster.api_key) as client:
            client.export_by_query("privileged", directory / "export.zip")
    finally:
        os.umask(umask)
    mode = (directory / "export.zip").stat().st_mode
    check_behavior(mode & 0o077 == 0, oct(mode))


FILE_NAMES = {
    b"filename*=utf-8''Vega%20%C3%BC.txt": "Vega \xfc.txt",
    b"filename*=ISO-8859-1'de'Vega%20%FC.txt": "Vega \xfc.txt",
    b"filename=\"=?utf-8?B?w7w=?=\"; filename*=utf-8''%C3%BC": "\xfc",
    b'FileName="Vega; final.txt"': "Vega; final.txt",
    b'filename="a; filename*=b"': "a; filename*=b",
    b'filename="Vega \xfc.txt"': None,
    b'filename="=?utf-8?B?w7w=?="': None,
}


def test_file_name_is_kept_or_refused(cluster):
    body = b'--B\r\nContent-Disposition: form-data; name="file"; %s\r\n\r\nterms\r\n--B--\r\n'
    headers = {"Content-Type": "multipart/form-data; boundary=B"}
    for parameter, expected in FILE_NAMES.items():
        form = body % parameter
        status = cluster.get_status_code("PUT", "/v1/documents/x", form, headers=headers)
        assert status == (200 if expected else 400), parameter
        if expected:
            assert cluster.request_json("GET", "/v1/documents/x")["file_name"] == expected


def test_file_named_like_an_encoded_word_is_stored(cluster, directory):
    name = "=?UTF-8?Q?x?="
    path = write_file(directory / "drive" / name, "terms")
    escaped_path = write_file(directory / 'drive/=?"?=', "lease")
    cluster.run_cli("add", path.parent)
    cluster.request_json(
        "PUT", "/v1/documents/-", params={"id": name}, files={"file": (name, b"terms")}
    )
    with Client(cluster.gateway["url"], cluster.api_key) as client:
        client.upload_file("memo", path)
    for document_id, expected in [
        (path, name),
        (name, name),
        ("memo", name),
        (escaped_path, "=?_?="),
    ]:
        assert json.loads(cluster.run_cli("get", "--json", document_id))["file_name"] == expected


def test_stored_text_is_displayed_whole(cluster):
    text = "BEGIN:VCARD\nVERSION:3.0\nFN:Ann Lee\nEND:VCARD"
    cluster.put_document("memo", text)
    displayed_text = "".join(cluster.request_json("POST", "/v1/documents/memo/text", {})["text"])
    check_behavior(displayed_text.strip() == text, displayed_text)


def test_text_of_another_version_is_refused(cluster):
    cluster.put_document("memo", "lease")
    headers = {"If-Match": '"0"'}
    assert cluster.get_status_code("GET", "/v1/documents/memo/content", headers=headers) == 412
    status = cluster.get_status_code("POST", "/v1/documents/memo/text", {}, headers=headers)
    check_behavior(status == 412, status)


def answer_log_index_request(listener, log_index):
    with listener.accept()[0] as connection:
        assert connection.recv(4096).startswith(b"GET /v1/identity")
        connection.sendall(b"HTTP/1.0 200 OK\r\nSealdex-Log-Index: %d\r\n\r\n" % log_index)


def test_attempt_that_a_proxy_holds_past_the_window_undoes_no_delete(cluster, directory):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        urls = f"http://127.0.0.1:{listener.getsockname()[1]},{cluster.url}"
        start_thread(answer_log_index_request, listener, cluster.get_status()["log_index"])
        with Client(urls, cluster.api_key, timeout=5) as client:
            client.apply_batch([Put("memo", [], "lease")])
        listener.settimeout(0)
        with listener.accept()[0] as connection, connection.makefile("rb") as stream:
            first_attempt = stream.read()
    cluster.run_cli("delete", "memo")
    end_index = cluster.get_status()["log_index"] + 263_000
    head = "DELETE /v1/documents/%d HTTP/1.1\r\nHost: gateway\r\nIdempotency-Key: %d\r\n"
    head += f"Authorization: Bearer {cluster.api_key}\r\n\r\n"
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_connection(cluster.gateway)) for _ in range(500)]
        numbers = itertools.count()
        while cluster.get_status()["log_index"] < end_index:
            for connection, number in zip(connections, numbers, strict=False):
                connection.sendall((head % (number, number)).encode())
            for connection in connections:
                while not (reply := connection.recv(4096)).endswith(b"}"):
                    assert reply
        connections[0].sendall(first_attempt)
        assert connections[0].recv(4096).startswith(b"HTTP/1.1 428")
    assert cluster.get_labels("memo") is None

    # A new client learns the index before its first change, whatever its size.
    path = write_file(directory / "large.bin", b"\0\0" + os.urandom(20 << 20))
    with Client(cluster.url, cluster.api_key, retry_timeout=0) as client:
        client.upload_file("large", path)
    cluster.run_cli("export", directory / "all.jsonl")
    cluster.run_cli("backup", directory / "backup")
    for command, name in [("import", "all.jsonl"), ("restore", "backup")]:
        cluster.run_cli("delete", "large")
        content, variables = (directory / name).read_bytes(), cluster.build_variables()
        subprocess.run([BINARY, command, "-"], input=content, env=variables, check=True)
        assert cluster.get_labels("large") is not None
