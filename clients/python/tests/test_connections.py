"""Which gateway, connection and document a request reaches."""

import multiprocessing
import posixpath
from http.server import BaseHTTPRequestHandler
from typing import Any
from urllib.parse import unquote

import httpx
import pytest
from test_retries import start_proxy

from sealdex import Client


def test_forked_workers_get_their_own_replies(client: Client) -> None:
    def read_repeatedly(document_id: str) -> None:
        for _ in range(100):
            assert client.get_content(document_id) == document_id.encode()

    document_ids = [f"forked-{index}" for index in range(4)]
    for document_id in document_ids:
        client.put_document(document_id, text=document_id)
    context = multiprocessing.get_context("fork")
    workers = [context.Process(target=read_repeatedly, args=(item,)) for item in document_ids]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join(60)
        worker.kill()
    assert [worker.exitcode for worker in workers] == [0] * len(workers)
    read_repeatedly(document_ids[0])


def test_proxy_that_normalizes_paths_changes_no_id(cluster: dict[str, Any], client: Client) -> None:
    def forward_normalized(request: BaseHTTPRequestHandler, body: bytes) -> None:
        path, separator, query = request.path.partition("?")
        url = cluster["url"] + posixpath.normpath(unquote(path)) + separator + query
        reply = httpx.put(url, content=body, headers=dict(request.headers), trust_env=False)
        request.send_response(reply.status_code)
        request.end_headers()

    with start_proxy(forward_normalized) as url, Client(url, cluster["api_key"]) as proxied:
        proxied.put_document("./lease.txt", text="nested", if_none_match="*")
    assert client.get_document("lease.txt") is None
    assert client.get_content("./lease.txt") == b"nested"


@pytest.mark.parametrize("suffix", ["/#", "/#q=lease", "/?page=2"])
def test_url_with_a_fragment_or_a_query_is_refused(suffix: str) -> None:
    with pytest.raises(ValueError, match="url must not"):
        Client("http://127.0.0.1:7700" + suffix, "key")
