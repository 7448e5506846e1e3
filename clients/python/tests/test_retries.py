"""Retries, against a proxy that loses the gateway's replies."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

import httpx
import pytest

from sealdex import Client, SealdexError


@contextmanager
def start_proxy(handle_request: Callable[[BaseHTTPRequestHandler, bytes], None]) -> Iterator[str]:
    """Yield the URL of a server that calls `handle_request` and then closes the connection."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            handle_request(self, self.rfile.read(int(self.headers["Content-Length"])))

        do_PUT = do_POST

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_retried_update_applies_once(cluster: dict[str, Any], client: Client) -> None:
    def forward_and_overwrite(request: BaseHTTPRequestHandler, body: bytes) -> None:
        url = cluster["url"] + request.path
        httpx.post(url, content=body, headers=dict(request.headers), trust_env=False)
        client.put_document("contended", text="second")

    with (
        start_proxy(forward_and_overwrite) as proxy_url,
        Client(f"{proxy_url},{cluster['url']}", cluster["api_key"]) as retrying_client,
    ):
        retrying_client.put_document("contended", text="first")
    assert client.get_content("contended") == b"second"


def test_retried_upload_sends_the_whole_file(cluster: dict[str, Any], tmp_path: Path) -> None:
    path = tmp_path / "memo.txt"
    path.write_text("complete content")
    with (
        start_proxy(lambda request, body: None) as proxy_url,
        Client(f"{proxy_url},{cluster['url']}", cluster["api_key"]) as client,
    ):
        client.upload_file("retried", path)
        assert client.get_content("retried") == b"complete content"


def test_unknown_outcome_is_not_masked_by_a_later_refusal() -> None:
    with (
        start_proxy(lambda request, body: None) as silent_url,
        start_proxy(lambda request, body: request.send_error(503)) as refusing_url,
        Client(f"{silent_url},{refusing_url}", "key", retry_timeout=0) as client,
        pytest.raises(SealdexError, match="outcome_unknown"),
    ):
        client.delete_document("memo")


def test_refused_retry_reports_that_the_first_attempt_may_have_applied() -> None:
    with (
        start_proxy(lambda request, body: None) as silent_url,
        start_proxy(lambda request, body: request.send_error(409)) as refusing_url,
        Client(f"{silent_url},{refusing_url}", "key") as client,
    ):
        with pytest.raises(SealdexError, match=r"^outcome_unknown.*409"):
            client.delete_document("memo")
        with pytest.raises(SealdexError, match=r"^invalid_reply"):
            client.search_documents(["memo"])
