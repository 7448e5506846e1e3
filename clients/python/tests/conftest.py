"""A local cluster of real processes. The tests of the web page load this module too."""

import json
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from sealdex import Client

STARTUP_TIMEOUT_SECONDS = 120


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, Any]]:
    """Yield the content of cluster.json, with the added fields `url` and `api_key`."""
    directory = tmp_path_factory.mktemp("cluster")
    manifest_path = directory / "cluster.json"
    arguments = ["local", "--data-dir", str(directory), "--servers", "3", "--port", "0"]
    with subprocess.Popen([os.environ["SEALDEX_BIN"], *arguments, "--gateways", "2"]) as process:
        try:
            deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
            while not manifest_path.exists():
                assert process.poll() is None, "`sealdex local` exited"
                assert time.monotonic() < deadline, "`sealdex local` did not become ready"
                time.sleep(0.05)
            manifest = json.loads(manifest_path.read_text())
            api_key = Path(manifest["api_key_file"]).read_text().strip()
            yield manifest | {"url": manifest["gateways"][0]["url"], "api_key": api_key}
        finally:
            process.terminate()


@pytest.fixture(scope="module")
def client(cluster: dict[str, Any]) -> Iterator[Client]:
    with Client(cluster["url"], cluster["api_key"]) as client:
        yield client
