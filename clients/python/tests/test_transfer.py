"""Imports, backup files and uploads from memory."""

import io
import json
import os
import subprocess
import zipfile
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Any

import httpx
import pytest
from test_retries import start_proxy

from sealdex import Client, Put, SealdexError


def run_command(cluster: dict[str, Any], *arguments: str | Path) -> None:
    environment = {"SEALDEX_URL": cluster["url"], "SEALDEX_API_KEY": cluster["api_key"]}
    subprocess.run([os.environ["SEALDEX_BIN"], *arguments], env=environment, check=True)


def test_import_sends_a_batch_before_it_reads_the_next(client: Client) -> None:
    def generate_documents() -> Iterator[Put | dict[str, Any]]:
        yield Put("first", ["batch:a"], "lease " * 100)
        assert client.get_document("first") is not None
        yield {"id": "second", "keywords": ["batch:a"], "text": "café \ud83d"}
        yield Put("first", ["batch:a"], "last version")

    assert client.import_documents(generate_documents(), batch_bytes=500) == 3
    assert client.get_content("first") == b"last version"
    assert client.get_content("second").decode() == "café \ufffd"
    assert client.import_documents([]) == 0


def test_import_error_names_the_line_of_the_whole_input(client: Client) -> None:
    documents = [Put("stored", text="lease"), Put("also", text="lease"), Put("stored", ["a:b"])]
    with pytest.raises(SealdexError, match="first 2 lines are stored; line 3:"):
        client.import_documents(documents, batch_bytes=1)
    assert client.import_documents(documents, batch_bytes=1, replace=True) == 3
    with pytest.raises(TypeError, match="import_file"):
        client.import_documents("documents.jsonl")


def test_refusal_of_a_later_batch_does_not_claim_that_nothing_applied() -> None:
    def accept_first_batch(request: BaseHTTPRequestHandler, body: bytes) -> None:
        request.send_response(200 if b"first" in body else 503)
        request.end_headers()
        request.wfile.write(b'{"imported": 1, "error": {"code": "unavailable", "message": ""}}')

    with (
        start_proxy(accept_first_batch) as url,
        Client(url, "key", retry_timeout=0) as client,
        pytest.raises(SealdexError, match=r"^outcome_unknown: the first 1 lines"),
    ):
        client.import_documents([Put("first"), Put("second")], batch_bytes=1)


@pytest.mark.parametrize("is_file", [False, True])
def test_retried_import_applies_once(
    is_file: bool, cluster: dict[str, Any], client: Client, tmp_path: Path
) -> None:
    def forward_and_overwrite(request: BaseHTTPRequestHandler, body: bytes) -> None:
        url, headers = cluster["url"] + request.path, dict(request.headers)
        httpx.post(url, content=body, headers=headers, trust_env=False, timeout=60)
        client.put_document("line-0", text="later")

    label = f"is_file:{is_file}"
    lines = [{"id": f"line-{i}", "keywords": [label], "text": "lease " * 200} for i in range(100)]
    path = tmp_path / "documents.jsonl"
    path.write_text("\r\n".join(map(json.dumps, lines)), encoding="utf-8-sig")
    with (
        start_proxy(forward_and_overwrite) as proxy_url,
        Client(f"{proxy_url},{cluster['url']}", cluster["api_key"]) as retrying,
    ):
        count = retrying.import_file(path) if is_file else retrying.import_documents(iter(lines))
    assert count == 100
    assert client.search_documents([label]).count == 99
    assert client.get_content("line-0") == b"later"


def test_import_reports_missing_members(
    cluster: dict[str, Any], client: Client, tmp_path: Path
) -> None:
    content = io.BytesIO()
    with zipfile.ZipFile(content, "w") as archive:
        archive.writestr("a.txt", "member")
    assert client.upload_bytes("box.zip", content.getbuffer()).member_count == 1
    run_command(cluster, "export", tmp_path / "all.jsonl")
    lines = map(json.loads, (tmp_path / "all.jsonl").read_bytes().splitlines())
    documents = {line["id"]: line for line in lines}
    client.delete_document("box.zip")
    with pytest.raises(SealdexError, match=r"^incomplete_containers.*box\.zip"):
        client.import_documents([documents["box.zip"]])
    client.import_documents([documents["box.zip"], documents["box.zip!/a.txt"]], batch_bytes=1)
    assert client.search_documents(["member"]).ids == ["box.zip!/a.txt"]


def test_upload_from_memory(client: Client) -> None:
    assert client.upload_bytes("a/note.txt", b"two words", ["client:acme"]).word_count == 2
    document = client.get_document("a/note.txt")
    assert document is not None
    assert (document.file_name, document.keywords) == ("note.txt", ["client:acme"])
    with pytest.raises(SealdexError, match="precondition_failed"):
        client.upload_bytes("a/note.txt", b"other", if_none_match="*")
    client.upload_bytes("a/note.txt", bytearray(b"\0\xff"), file_name='"5%".bin')
    assert client.get_content("a/note.txt") == b"\0\xff"
    assert client.search_documents(query="name:bin").ids == ["a/note.txt"]


def test_backup_chain_restores(cluster: dict[str, Any], client: Client, tmp_path: Path) -> None:
    full, monday, tuesday = (tmp_path / name for name in ("full", "monday", "tuesday"))
    client.put_document("old", text="old")
    client.download_backup(full)
    client.put_document("new", text="new")
    client.download_backup(monday, since=full)
    client.download_backup(tuesday, since=monday)
    assert monday.stat().st_size < full.stat().st_size
    assert full.stat().st_mode & 0o077 == 0
    with pytest.raises(ValueError, match="would replace"):
        client.download_backup(monday, since=monday)
    with pytest.raises(SealdexError, match=r"^invalid_"):
        client.download_backup(full, since=tuesday)

    client.delete_document("old")
    client.delete_document("new")
    run_command(cluster, "restore", full, monday, tuesday)
    assert [client.get_content("old"), client.get_content("new")] == [b"old", b"new"]


def test_incremental_backup_sends_the_manifests_of_later_files(tmp_path: Path) -> None:
    def encode_manifest(name: str) -> bytes:
        return name.encode() + len(name).to_bytes(8, "little") + b"SEALDEXE"

    def echo_body(request: BaseHTTPRequestHandler, body: bytes) -> None:
        request.send_response(200)
        request.end_headers()
        request.wfile.write(body)

    for modification_time, name in enumerate(["earlier", "base", "later"]):
        (tmp_path / name).write_bytes(b"documents" + encode_manifest(name))
        os.utime(tmp_path / name, (0, modification_time))
    (tmp_path / "notes.txt").write_text("not a backup")
    with start_proxy(echo_body) as url, Client(url, "key") as client:
        client.download_backup(tmp_path / "new", since=tmp_path / "base")
    expected = b"".join(map(encode_manifest, ["base", "base", "later"]))
    assert (tmp_path / "new").read_bytes() == expected


def test_truncated_backup_keeps_the_earlier_file(client: Client, tmp_path: Path) -> None:
    def send_truncated_backup(request: BaseHTTPRequestHandler, _: bytes) -> None:
        request.send_response(200)
        request.end_headers()
        request.wfile.write(backup[:-1])

    path = tmp_path / "firm.backup"
    client.download_backup(path)
    backup = path.read_bytes()
    with (
        start_proxy(send_truncated_backup, answers_get=True) as url,
        Client(url, "key") as proxied,
        pytest.raises(SealdexError, match="incomplete"),
    ):
        proxied.download_backup(path)
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_bytes() == backup
