"""The requests of an import, each of which has a body that a retry can send again."""

import contextlib
import json
import re
import uuid
from collections.abc import AsyncIterable, AsyncIterator, Iterable, Iterator, Mapping
from typing import Any

from sealdex._files import FileBody, FilePath, FileSuffix, get_file_length
from sealdex._transport import CHUNK_BYTES, RETRYABLE_STATUSES, Transport
from sealdex._types import Put, SealdexError, list_keywords

ImportItem = Put | Mapping[str, Any]

DEFAULT_BATCH_BYTES = 64 << 20
# A body up to this size has fewer lines than a batch may have operations, and builds no segment.
MAX_ATOMIC_BYTES = 96 << 10
# Only the number of updated documents can precede the line number in a gateway's message.
LINE_NUMBER = re.compile(r"^((?:after [^:]*: )?line )(\d+)(?=:)")


class Import:
    """Sends one request after another, so that the last line with an ID wins."""

    def __init__(self, transport: Transport, replace: bool) -> None:
        self._transport = transport
        self._replace = replace
        self._line_count = 0
        self._expected_member_counts: dict[str, int] = {}
        # With it, every batch keeps the deletes since the first one.
        self._parent_key: str | None = None
        self._parent_job: int | None = None

    async def send_file(self, path: FilePath) -> int:
        length = await self._transport.runtime.run_blocking(get_file_length, path)
        body = FileBody([FileSuffix(path, 0, length)])
        await self._send_lines(length, **body.get_request_options())
        return await self._finish_import()

    async def send_documents(
        self, documents: Iterable[ImportItem] | AsyncIterable[ImportItem], batch_bytes: int
    ) -> int:
        """Keep each batch in memory, since a temporary file would leave plaintext on the disk."""
        if isinstance(documents, str | bytes | Mapping):
            name = type(documents).__name__
            raise TypeError(f"expected an iterable of documents, got a {name}; see import_file")
        if batch_bytes < 1:
            raise ValueError(f"batch_bytes must be positive, got {batch_bytes}")
        chunk_bytes = min(batch_bytes, CHUNK_BYTES)
        chunks: AsyncIterator[bytes]
        if isinstance(documents, AsyncIterable):
            chunks = encode_async_chunks(documents, chunk_bytes, self._transport)
        else:
            chunks = self._transport.runtime.iter_blocking(encode_chunks(documents, chunk_bytes))
        batch: list[bytes] = []
        length = 0
        async for chunk in chunks:
            batch.append(chunk)
            length += len(chunk)
            if length >= batch_bytes:
                self._parent_key = self._parent_key or uuid.uuid4().hex
                await self._send_batch(batch, length)
                batch.clear()
                length = 0
        if batch:
            await self._send_batch(batch, length)
        return await self._finish_import()

    async def _send_batch(self, batch: list[bytes], length: int) -> None:
        headers = {"Content-Length": str(length)}
        if self._parent_key is not None:
            headers["Sealdex-Parent-Key"] = self._parent_key
        try:
            await self._send_lines(length, content=batch, headers=headers)
        except SealdexError as error:
            if self._line_count == 0:
                raise
            raise convert_batch_error(error, self._line_count) from error

    async def _send_lines(self, length: int, **options: Any) -> None:
        parameters = {"atomic": length <= MAX_ATOMIC_BYTES, "replace": self._replace}
        reply = await self._transport.send_request(
            "POST", "/v1/import", params=parameters, **options
        )
        self._line_count += reply["imported"]
        self._parent_job = reply.get("parent_job", self._parent_job)
        for container in reply.get("incomplete_containers", []):
            self._expected_member_counts[container["id"]] = container["expected_member_count"]

    async def _finish_import(self) -> int:
        """Return the number of imported lines, and raise if a container still lacks members."""
        if self._parent_job is not None:
            # Otherwise the job expires.
            with contextlib.suppress(SealdexError):
                await self._transport.send_request("POST", f"/v1/jobs/{self._parent_job}/cancel")
        incomplete_ids = []
        for container_id, expected_count in self._expected_member_counts.items():
            body = {"container_id": container_id, "limit": 0}
            try:
                reply = await self._transport.send_request("POST", "/v1/search", json=body)
            except SealdexError as error:
                raise convert_batch_error(error, self._line_count) from error
            if reply["count"] < expected_count:
                incomplete_ids.append(container_id)
        if incomplete_ids:
            message = (
                f"all lines are stored, but members of the containers {incomplete_ids} are "
                "missing; import their lines too, or upload each container again"
            )
            raise SealdexError("incomplete_containers", message)
        return self._line_count


def convert_batch_error(error: SealdexError, line_count: int) -> SealdexError:
    """Return the error of a whole import whose first `line_count` lines are durable."""
    message = LINE_NUMBER.sub(
        lambda match: f"{match[1]}{line_count + int(match[2])}", error.message
    )
    # A code such as "unavailable" would state that nothing was applied.
    code = "outcome_unknown" if error.status in RETRYABLE_STATUSES else error.code
    return SealdexError(code, f"the first {line_count} lines are stored; {message}", error.status)


def encode_line(document: ImportItem) -> bytes:
    if isinstance(document, Put):
        keywords = list_keywords(document.keywords)
        document = {"id": document.id, "keywords": keywords, "text": document.text}
    elif not isinstance(document, Mapping):
        raise TypeError(f"expected a Put or a mapping, got a {type(document).__name__}")
    # The error handler writes an unpaired surrogate as its JSON escape.
    line = json.dumps(dict(document), ensure_ascii=False) + "\n"
    return line.encode(errors="backslashreplace")


class ChunkEncoder:
    """Joins lines, so that a switch between threads serves many documents."""

    def __init__(self, chunk_bytes: int) -> None:
        self._chunk_bytes = chunk_bytes
        self._buffer = bytearray()

    def add_document(self, document: ImportItem) -> bytes:
        """Return a full chunk, or no bytes."""
        self._buffer += encode_line(document)
        return self.take_chunk() if len(self._buffer) >= self._chunk_bytes else b""

    def take_chunk(self) -> bytes:
        chunk = bytes(self._buffer)
        self._buffer.clear()
        return chunk


def encode_chunks(documents: Iterable[ImportItem], chunk_bytes: int) -> Iterator[bytes]:
    encoder = ChunkEncoder(chunk_bytes)
    yield from filter(None, map(encoder.add_document, documents))
    if chunk := encoder.take_chunk():
        yield chunk


async def encode_async_chunks(
    documents: AsyncIterable[ImportItem], chunk_bytes: int, transport: Transport
) -> AsyncIterator[bytes]:
    encoder = ChunkEncoder(chunk_bytes)
    async for document in documents:
        if chunk := encoder.add_document(document):
            yield chunk
            # Other tasks must run even if `documents` never suspends.
            await transport.runtime.sleep(0)
    if chunk := encoder.take_chunk():
        yield chunk
