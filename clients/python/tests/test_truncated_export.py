"""Exports that an HTTP/1.0 proxy ends early, in the Python client and in the command."""

import io
import os
import subprocess
import zipfile
from contextlib import AbstractContextManager
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import pytest
from test_retries import start_proxy

from sealdex import Client, SealdexError


def build_archive(members: dict[str, bytes]) -> bytes:
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        for name, content in members.items():
            archive.writestr(name, content)
    return output.getvalue()


def serve_reply(content: bytes) -> AbstractContextManager[str]:
    def send_reply(request: BaseHTTPRequestHandler, _: bytes) -> None:
        request.send_response(200)
        request.end_headers()
        request.wfile.write(content)

    return start_proxy(send_reply)


def run_export(url: str, path: Path) -> int:
    command = [os.environ["SEALDEX_BIN"], "export", "--query", "lease", str(path)]
    environment = {"SEALDEX_URL": url, "SEALDEX_API_KEY": "key"}
    return subprocess.run(command, env=environment, check=False).returncode


@pytest.mark.parametrize("is_zip64", [False, True])
def test_export_is_complete_only_with_its_own_end_record(
    is_zip64: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    if is_zip64:
        monkeypatch.setattr(zipfile, "ZIP64_LIMIT", 1)
    earlier_export = build_archive({"files/1": b"lease", "manifest.csv": b"id"})
    archive = build_archive({"files/1.zip": earlier_export, "manifest.csv": b"id"})
    if is_zip64:
        # Beyond 4 GiB, the end record has no room for the offset.
        archive = archive[:-6] + b"\xff\xff\xff\xff\0\0"
    member_end = archive.index(earlier_export) + len(earlier_export)
    path = tmp_path / "export.zip"
    for length in [0, member_end, member_end + 10, len(archive) - 1]:
        with serve_reply(archive[:length]) as url, Client(url, "key") as client:
            with pytest.raises(SealdexError, match="incomplete"):
                client.export_by_query("lease", path)
            assert run_export(url, path) == 1
        assert not path.exists()
    with serve_reply(archive) as url, Client(url, "key") as client:
        client.export_by_query("lease", path)
        assert run_export(url, tmp_path / "command.zip") == 0
    assert path.read_bytes() == (tmp_path / "command.zip").read_bytes() == archive


def test_export_has_no_name_until_it_is_complete(tmp_path: Path) -> None:
    """A process that is killed meanwhile thus leaves no plaintext."""
    names = []

    def send_reply(request: BaseHTTPRequestHandler, _: bytes) -> None:
        names.append(os.listdir(tmp_path))
        request.send_response(200)
        request.end_headers()
        request.wfile.write(build_archive({"memo.txt": b"lease"}))

    with start_proxy(send_reply) as url, Client(url, "key") as client:
        client.export_by_query("lease", tmp_path / "export.zip")
    assert names == [[]]
    assert os.listdir(tmp_path) == ["export.zip"]
    assert zipfile.ZipFile(tmp_path / "export.zip").read("memo.txt") == b"lease"
