"""Retries, against a proxy that loses the gateway's replies."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import httpx
import pytest

from sealdex import Client, SealdexError


@contextmanager
def start_proxy(
    handle_request: Callable[[BaseHTTPRequestHandler, bytes], None], *, answers_get: bool = False
) -> Iterator[str]:
    """Yield the URL of a server that calls `handle_request` and then closes the connection."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            handle_request(self, self.rfile.read(int(self.headers.get("Content-Length", 0))))

        def do_GET(self) -> None:
            if answers_get:
                handle_request(self, b"")
            else:
                self.send_response(200)
                self.end_headers()

        do_PUT = do_DELETE = do_POST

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


@pytest.mark.parametrize(("command_count", "is_expired"), [(0, False), (300_000, True)])
def test_retry_keeps_the_index_of_its_first_attempt(command_count: int, is_expired: bool) -> None:
    """The mock gateway of an old cluster loses one reply, and then runs further commands."""
    sent_indexes: list[int] = []

    def answer_request(request: BaseHTTPRequestHandler, body: bytes) -> None:
        log_index = 1_000_000 + command_count * bool(sent_indexes)
        sent_index = int(request.headers["Sealdex-Log-Index"])
        is_update = request.command != "GET"
        if is_update:
            sent_indexes.append(sent_index)
            if len(sent_indexes) == 1:
                return
        request.send_response(428 if is_update and log_index - sent_index > 131_072 else 200)
        request.send_header("Sealdex-Log-Index", str(log_index))
        request.end_headers()
        request.wfile.write(b'{"error": {"code": "stale_log_index", "message": "too old"}}')

    expectation = pytest.raises(SealdexError, match=r"^outcome_unknown.*expired")
    with (
        start_proxy(answer_request, answers_get=True) as url,
        Client(url, "key") as client,
        expectation if is_expired else nullcontext(),
    ):
        client.delete_document("memo")
    assert sent_indexes == [1_000_000] * 2


def test_names_pass_a_proxy_that_decodes_paths(cluster: dict[str, Any]) -> None:
    def forward_request(request: BaseHTTPRequestHandler, body: bytes) -> None:
        path, separator, query = request.path.partition("?")
        url = cluster["url"] + unquote(path) + separator + query
        headers = dict(request.headers)
        reply = httpx.request(request.command, url, content=body, headers=headers, trust_env=False)
        request.send_response(reply.status_code)
        request.end_headers()
        request.wfile.write(reply.content)

    name = "acme/merger"
    with start_proxy(forward_request) as url, Client(url, cluster["api_key"]) as client:
        client.access.put_wall(name, ["a:b"], everyone=True)
        client.access.remove_wall(name)
        client.access.put_group(name, grant=["a:b"])
        client.access.remove_group(name)
        client.access.create_api_key(name)
        client.access.revoke_api_key(name)
        client.create_hold(name, "a:b")
        client.release_hold(name)
        with pytest.raises(SealdexError, match=f'"{name}"'):
            client.access.sign_out_person(name)
