"""Exported archives in the programs that read them."""

import os
import subprocess
import time
import zipfile
from pathlib import Path
from typing import Any

import pytest

from sealdex import Client

JAVA_READER = """
class Reader {
    public static void main(String[] arguments) throws Exception {
        var archive = new java.util.zip.ZipInputStream(System.in);
        for (java.util.zip.ZipEntry entry; (entry = archive.getNextEntry()) != null; )
            System.out.println(entry.getName() + " " + archive.readAllBytes().length);
    }
}
"""
LARGE_TEXT = "lease " * 500_000


@pytest.fixture(scope="module")
def archive_path(client: Client, tmp_path_factory: pytest.TempPathFactory) -> Path:
    client.put_document("a", ["lease", "date:2002-08-31"], LARGE_TEXT)
    client.put_document("b", ["lease", "date:1955-03-01"], "")
    client.put_document("c", [], "lease")
    path = tmp_path_factory.mktemp("export") / "export.zip"
    client.export_by_query("lease", path)
    return path


def list_files(archive_path: Path) -> list[zipfile.ZipInfo]:
    """The documents precede the manifest, in a random order."""
    return sorted(zipfile.ZipFile(archive_path).infolist()[:3], key=lambda entry: entry.filename)


def test_java_reads_the_archive_as_a_stream(archive_path: Path, tmp_path: Path) -> None:
    source_path = tmp_path / "Reader.java"
    source_path.write_text(JAVA_READER)
    output = subprocess.check_output(["java", source_path], input=archive_path.read_bytes())
    entries = zipfile.ZipFile(archive_path).infolist()
    assert [entry.file_size for entry in list_files(archive_path)] == [len(LARGE_TEXT), 0, 5]
    assert output.decode() == "".join(f"{entry.filename} {entry.file_size}\n" for entry in entries)


def test_archive_size_does_not_reveal_compressibility(archive_path: Path) -> None:
    assert archive_path.stat().st_size > len(LARGE_TEXT)


def test_files_have_dates(archive_path: Path, cluster: dict[str, Any], tmp_path: Path) -> None:
    entries = zipfile.ZipFile(archive_path).infolist()
    entries = list_files(archive_path) + entries[3:]
    days = [entry.date_time[:3] for entry in entries]
    assert days[:2] == [(2002, 8, 31), (1980, 1, 1)]
    assert min(days[2:]) >= time.gmtime(time.time() - 3600)[:3]
    environment = {"SEALDEX_URL": cluster["url"], "SEALDEX_API_KEY": cluster["api_key"]}
    command = [os.environ["SEALDEX_BIN"], "export", "--query", "lease", str(tmp_path)]
    subprocess.run(command, env=environment, check=True)
    assert time.gmtime((tmp_path / "files/000001-a.txt").stat().st_mtime)[:3] == days[0]


def test_semicolon_does_not_start_a_formula(client: Client, tmp_path: Path) -> None:
    client.put_document("memo;=1+1;.txt", [], "formula")
    client.export_by_query("formula", tmp_path / "export.zip")
    assert b"\nmemo;'=1+1;.txt," in zipfile.ZipFile(tmp_path / "export.zip").read("manifest.csv")
