"""An upload keeps its file name under any ID."""

from pathlib import Path
from typing import Any

import httpx
import pytest

from sealdex import Client


@pytest.mark.parametrize("name", ["rate %22.txt", 'Both "Vega" and %22.txt', "tax10%0Deduction"])
def test_client_sends_the_exact_name(cluster: dict[str, Any], tmp_path: Path, name: str) -> None:
    (tmp_path / name).write_text("body")
    with Client(cluster["url"], cluster["api_key"]) as client:
        client.upload_file("exact-name", tmp_path / name)
        document = client.get_document("exact-name")
        client.delete_document("exact-name")
    assert document is not None
    assert document.file_name == name


@pytest.mark.parametrize("name", ['The "Vega" memo', "Report%20%22final%22", "tax10%0Deduction"])
def test_plain_form_keeps_the_name(cluster: dict[str, Any], name: str) -> None:
    headers = {"Authorization": f"Bearer {cluster['api_key']}"}
    url = f"{cluster['url']}/v1/documents/form-name"
    httpx.put(url, files={"file": (name, b"body")}, headers=headers).raise_for_status()
    stored_name = httpx.get(url, headers=headers).json()["file_name"]
    httpx.delete(url, headers=headers).raise_for_status()
    assert stored_name == name
