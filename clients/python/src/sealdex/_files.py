"""Files as the bodies of requests and responses."""

import os
import shutil
import struct
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

from sealdex._transport import CHUNK_BYTES, Transport
from sealdex._types import SealdexError

FilePath = str | os.PathLike[str]

# The ZIP64 locator, which only a large archive has, and the end record without a comment.
ZIP_END = struct.Struct("<4s4xQ4x4s8xII2x")
ZIP_END_RECORD_BYTES = 22
ZIP64_END_RECORD_BYTES = 56


@dataclass(frozen=True)
class FileSuffix:
    """The last `length` bytes of the file at `path`, which start at `offset`."""

    path: FilePath
    offset: int
    length: int


@dataclass(frozen=True)
class FileBody:
    """The concatenation of `suffixes`, which each attempt of a request reads again."""

    suffixes: Sequence[FileSuffix]

    def __iter__(self) -> Iterator[bytes]:
        for suffix in self.suffixes:
            with open(suffix.path, "rb") as file:
                file.seek(suffix.offset)
                while chunk := file.read(CHUNK_BYTES):
                    yield chunk

    def get_request_options(self) -> dict[str, Any]:
        # With the length, a request fails if its file is truncated meanwhile.
        length = sum(suffix.length for suffix in self.suffixes)
        return {"content": self, "headers": {"Content-Length": str(length)}}


def get_file_length(path: FilePath) -> int:
    """Return the length of the regular file at `path`."""
    length = os.stat(path).st_size
    if not os.path.isfile(path):
        raise ValueError(f"{path} is not a regular file")
    return length


def read_trailer(file: IO[bytes], layout: struct.Struct) -> tuple[int, tuple[Any, ...]]:
    """Return the length of `file`, and the fields of `layout` at its end."""
    length = file.seek(0, os.SEEK_END)
    file.seek(max(0, length - layout.size))
    return length, layout.unpack(file.read().rjust(layout.size, b"\0"))


async def download_file(
    transport: Transport,
    method: str,
    route: str,
    path: FilePath,
    check_complete: Callable[[IO[bytes]], None],
    **options: Any,
) -> None:
    """Replace the file at `path` with the response, unless `check_complete` raises for it.

    That detects a truncated download, which an HTTP/1.0 proxy ends like a complete one.
    """
    runtime = transport.runtime
    target = await runtime.run_blocking(resolve_output_path, path)
    async with (
        runtime.limit_open_files(),
        runtime.enter_blocking(lambda: create_nameless_file(target.parent)) as file,
    ):
        await transport.send_request(method, route, output=file, **options)
        await runtime.run_blocking(check_complete, file)
        await runtime.run_blocking(commit_file, file, target)


def resolve_output_path(path: FilePath) -> Path:
    """Return the target of a symbolic link at `path`, and refuse a directory or a device."""
    if os.path.exists(path):
        get_file_length(path)
    return Path(path).resolve()


def create_nameless_file(directory: Path) -> IO[bytes]:
    """Return a file that vanishes with the process. That of `tempfile` could never get a name."""
    with suppress(AttributeError, OSError):
        return open(os.open(directory, os.O_TMPFILE | os.O_RDWR, 0o600), "w+b")
    return tempfile.TemporaryFile(dir=directory)


def name_file(file: IO[bytes], path: Path) -> None:
    """Link the nameless `file` to the new `path`, or copy it where the system cannot do that."""
    with suppress(OSError, NotImplementedError):
        # Only with a directory descriptor does Python call `linkat`, which follows the link.
        os.link(f"/proc/self/fd/{file.fileno()}", path, src_dir_fd=file.fileno())
        return
    with open(path, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as copy:
        file.seek(0)
        shutil.copyfileobj(file, copy)
        copy.flush()
        os.fsync(copy.fileno())


def commit_file(file: IO[bytes], target: Path) -> None:
    file.flush()
    os.fsync(file.fileno())
    with tempfile.TemporaryDirectory(prefix="sealdex-incomplete-", dir=target.parent) as directory:
        name_file(file, Path(directory, "output"))
        os.replace(Path(directory, "output"), target)
    # Windows cannot open a directory, and neither can a user without its read permission.
    with suppress(PermissionError):
        descriptor = os.open(target.parent, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def check_archive(file: IO[bytes]) -> None:
    """Raise unless `file` ends with the end record of a ZIP archive.

    A match can be an archive too. The offsets in its end record are relative to its own start.
    """
    length, fields = read_trailer(file, ZIP_END)
    zip64_signature, zip64_offset, signature, directory_length, directory_offset = fields
    expected_lengths = [directory_offset + directory_length + ZIP_END_RECORD_BYTES]
    if zip64_signature == b"PK\x06\x07":
        expected_lengths.append(zip64_offset + ZIP64_END_RECORD_BYTES + ZIP_END.size)
    if signature != b"PK\x05\x06" or length not in expected_lengths:
        message = f"the download is incomplete: its {length} bytes lack the archive's end record"
        raise SealdexError("invalid_reply", message)
