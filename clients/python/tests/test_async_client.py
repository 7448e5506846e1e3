"""`AsyncClient`, and the types that it shares with `Client`."""

import asyncio
import inspect
import io
import threading
import zipfile
from collections.abc import AsyncIterator, Iterator
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Any
from unittest import mock

import mypy.api
import pytest
from test_retries import start_proxy

from sealdex import AsyncClient, Client, Put, SealdexError

TIMEOUT_SECONDS = 30
TYPED_PROGRAM = """
from sealdex import AsyncClient, Client, SearchResult

async def search_both(client: Client, async_client: AsyncClient) -> list[SearchResult]:
    client.get_job("1")  # type: ignore[arg-type]
    client.search_documents(limt=1)  # type: ignore[call-arg]
    client.access.put_wall("wall")  # type: ignore[call-arg]
    client.get_content("memo").ids  # type: ignore[attr-defined]
    async_client.get_content("memo").decode()  # type: ignore[attr-defined]
    return [client.search_documents(limit=1), await async_client.search_documents(limit=1)]
"""


def get_parameter_names(client: object) -> dict[str, list[str]]:
    methods = inspect.getmembers(client, inspect.ismethod)
    public_methods = [(name, method) for name, method in methods if not name.startswith("_")]
    return {name: list(inspect.signature(method).parameters) for name, method in public_methods}


def test_both_clients_have_the_same_methods() -> None:
    client, async_client = (kind("http://127.0.0.1:1", "key") for kind in (Client, AsyncClient))
    assert get_parameter_names(client) == get_parameter_names(async_client)
    assert get_parameter_names(client.access) == get_parameter_names(async_client.access)
    assert not isinstance(mock.Mock(spec=Client).get_status, mock.AsyncMock)


def test_both_clients_have_exact_types() -> None:
    """An unused `type: ignore` is an error under `--strict`."""
    report, _, status = mypy.api.run(["-c", TYPED_PROGRAM, "--config-file=", "--strict"])
    assert status == 0, report


def test_synchronous_client_works_inside_an_event_loop(client: Client) -> None:
    async def round_trip() -> bytes:
        client.put_document("notebook", text="cell")
        return client.get_content("notebook")

    assert asyncio.run(round_trip()) == b"cell"


def test_concurrent_tasks_share_a_client(cluster: dict[str, Any], tmp_path: Path) -> None:
    async def generate_documents() -> AsyncIterator[Put]:
        for index in range(20):
            yield Put(f"imported-{index}", ["group:imported"], "lease")

    async def use_client() -> None:
        async with AsyncClient(cluster["url"], cluster["api_key"]) as client:
            ids = [f"task-{index}" for index in range(80)]
            await asyncio.gather(*(client.put_document(item, text=item) for item in ids))
            contents = await asyncio.gather(*map(client.get_content, ids))
            assert contents == [item.encode() for item in ids]
            assert await client.get_document("missing") is None

            (tmp_path / "memo.txt").write_bytes(b"escrow " * 50_000)
            await client.upload_file("file", tmp_path / "memo.txt")
            await client.upload_bytes("memory", b"escrow")
            await client.export_by_query("escrow", tmp_path / "export.zip")
            entries = zipfile.ZipFile(tmp_path / "export.zip").infolist()
            assert sorted(entry.file_size for entry in entries[:2]) == [6, 350_000]

            assert await client.import_documents(generate_documents(), batch_bytes=500) == 20
            assert (await client.search_documents(["group:imported"])).count == 20
            await client.download_backup(tmp_path / "full")
            await client.download_backup(tmp_path / "next", since=tmp_path / "full")
            assert (await client.access.get_identity())["api_key"] == "admin"
            assert len([record async for record in client.read_audit_log()]) > 160

    asyncio.run(use_client())


def test_blocking_inputs_do_not_block_the_event_loop(
    cluster: dict[str, Any], monkeypatch: pytest.MonkeyPatch
) -> None:
    async def use_client() -> None:
        loop = asyncio.get_running_loop()
        callers = set()

        def wait_for_event_loop(caller: str) -> None:
            asyncio.run_coroutine_threadsafe(asyncio.sleep(0), loop).result(TIMEOUT_SECONDS)
            callers.add(caller)

        def generate_documents() -> Iterator[Put]:
            wait_for_event_loop("iterable")
            yield Put("generated", text="lease")

        class BlockingFile(io.BytesIO):
            def read(self, size: int | None = -1) -> bytes:
                wait_for_event_loop("file")
                return super().read(size)

        monkeypatch.setattr("sealdex._client.open", lambda *_: BlockingFile(b"a"), raising=False)
        async with AsyncClient(cluster["url"], cluster["api_key"]) as client:
            await client.import_documents(generate_documents())
            await client.upload_file("read", "memo.txt")
        assert callers == {"iterable", "file"}

    asyncio.run(use_client())


def test_expired_retry_has_an_unknown_outcome() -> None:
    attempts = []

    def answer_request(request: BaseHTTPRequestHandler, body: bytes) -> None:
        is_update = request.command != "GET"
        if is_update:
            attempts.append(
                (request.headers["Idempotency-Key"], request.headers["Sealdex-Log-Index"])
            )
            if len(attempts) == 1:
                return
        request.send_response({0: 200, 2: 503}.get(len(attempts), 428))
        request.send_header("Sealdex-Log-Index", str(7 + 200_000 * len(attempts)))
        request.end_headers()
        code = b"unavailable" if len(attempts) == 2 else b"stale_log_index"
        request.wfile.write(b'{"error": {"code": "%s", "message": ""}}' % code)

    async def upload_memo(url: str) -> None:
        async with AsyncClient(url, "key") as client:
            await client.upload_bytes("memo", b"lease")

    with (
        start_proxy(answer_request, answers_get=True) as url,
        pytest.raises(SealdexError, match=r"^outcome_unknown.*expired"),
    ):
        asyncio.run(upload_memo(url))
    assert attempts == [(attempts[0][0], "7")] * 3


@pytest.mark.parametrize("is_update", [True, False])
def test_canceled_request_is_not_retried_and_leaves_no_file(
    is_update: bool, tmp_path: Path
) -> None:
    has_arrived, is_canceled = threading.Event(), threading.Event()
    paths = []

    def stall_request(request: BaseHTTPRequestHandler, body: bytes) -> None:
        paths.append(request.path)
        has_arrived.set()
        is_canceled.wait(TIMEOUT_SECONDS)

    async def cancel_request(url: str) -> None:
        async with AsyncClient(url, "key") as client:
            task = asyncio.create_task(
                client.delete_document("memo")
                if is_update
                else client.export_by_query("lease", tmp_path / "export.zip")
            )
            await asyncio.to_thread(has_arrived.wait, TIMEOUT_SECONDS)
            task.cancel()
            with pytest.raises(asyncio.CancelledError):
                await task
            assert list(tmp_path.iterdir()) == []
            assert asyncio.all_tasks() == {asyncio.current_task()}
            is_canceled.set()

    with start_proxy(stall_request) as url:
        asyncio.run(cancel_request(url))
    assert len(paths) == 1


def test_waiting_uploads_keep_no_file_open(cluster: dict[str, Any], tmp_path: Path) -> None:
    open_counts = []

    def open_file(*arguments: Any) -> Any:
        opened = open(*arguments)  # noqa: SIM115
        files.append(opened)
        # Other threads append while this one counts.
        open_counts.append(sum(not file.closed for file in files.copy()))
        return opened

    async def upload_files() -> None:
        async with AsyncClient(cluster["url"], cluster["api_key"]) as client:
            ids = [f"letter-{index}" for index in range(130)]
            await asyncio.gather(*(client.upload_file(item, tmp_path / "a.txt") for item in ids))

    files: list[Any] = []
    (tmp_path / "a.txt").write_text("letter")
    with mock.patch("sealdex._client.open", open_file, create=True):
        asyncio.run(upload_files())
    assert len(open_counts) == 130
    assert max(open_counts) <= 64
