"""Backup files, which end with their manifest and a trailer."""

import os
import struct
from pathlib import Path
from typing import IO

from sealdex._files import FileBody, FilePath, FileSuffix, read_trailer
from sealdex._types import SealdexError

# The length of the manifest, and the end marker.
TRAILER = struct.Struct("<Q8s")
END_MARKER = b"SEALDEXE"


def read_manifest_range(file: IO[bytes]) -> tuple[int, int] | None:
    """Return the offset and the length of the manifest with its trailer, if `file` has them."""
    length, (manifest_length, marker) = read_trailer(file, TRAILER)
    offset = length - TRAILER.size - manifest_length
    return (offset, length - offset) if marker == END_MARKER and offset >= 0 else None


def check_backup(file: IO[bytes]) -> None:
    if read_manifest_range(file) is None:
        message = "the download is incomplete: it lacks the backup's trailer"
        raise SealdexError("invalid_reply", message)


def find_manifest(path: FilePath) -> FileSuffix | None:
    """Return the manifest with its trailer, or None if `path` is no readable backup."""
    # Opening a pipe would wait for its writer.
    if not os.path.isfile(path) or not os.access(path, os.R_OK):
        return None
    with open(path, "rb") as file:
        manifest_range = read_manifest_range(file)
    return None if manifest_range is None else FileSuffix(path, *manifest_range)


def build_incremental_body(path: FilePath, since: FilePath) -> FileBody:
    """Return the manifests with which a gateway checks that the chain of `since` stays complete.

    They are those of `since`, of the backup that `path` replaces, and of the later backups in the
    directory of `since`, which may have replaced one of its bases.
    """
    base_time = os.stat(since).st_mtime_ns
    base = find_manifest(since)
    if base is None:
        raise ValueError(f"since={since} is not a readable, complete backup; take a full backup")
    if os.path.exists(path) and os.path.samefile(path, since):
        raise ValueError(f"the new backup would replace since={since}, which it needs")
    siblings = filter(Path.is_file, sorted(Path(since).parent.iterdir()))
    later_paths = [sibling for sibling in siblings if sibling.stat().st_mtime_ns > base_time]
    later = [manifest for manifest in map(find_manifest, later_paths) if manifest]
    # The second manifest is always that of the replaced file.
    replaced = find_manifest(path) or (base if later else None)
    return FileBody([base, replaced, *later] if replaced else [base])
