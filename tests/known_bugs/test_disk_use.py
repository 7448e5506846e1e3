"""The disk use of a server with the default settings."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import MIB, wait_until

DEFAULT_INTERVAL_BYTES = 16 * MIB
CHUNK_BYTES = 4 * MIB
MAX_ROUND_COUNT = 128


def count_bytes(paths):
    byte_count = 0
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


def test_disk_use_stays_bounded_while_updates_pass_through_the_log(start_cluster):
    cluster = start_cluster(1)
    directory = Path(cluster.servers[0]["data_dir"])
    interval_bytes = DEFAULT_INTERVAL_BYTES

    def put_document(index):
        # The text is small enough to be part of its command.
        cluster.put_document(str(index % 32), "lease" + " " * 30_000)

    def get_max_log_bytes():
        # The documented 2.5 intervals, in whole chunks, and the updates until a check notices.
        return 3 * interval_bytes + 2 * CHUNK_BYTES

    def is_log_bounded():
        nonlocal interval_bytes
        # A snapshot has the tail and the commands since a checkpoint, so its size varies.
        interval_bytes = max(interval_bytes, count_bytes([directory / "log/snapshot"]))
        return count_bytes(directory.glob("log/wal/*.wal")) <= get_max_log_bytes()

    with ThreadPoolExecutor(16) as executor:
        for _ in range(MAX_ROUND_COUNT):
            list(executor.map(put_document, range(128)))
            assert wait_until(lambda: cluster.get_status()["tail_operations"] <= 256)
            assert wait_until(is_log_bounded, 60), interval_bytes
            # The name of a chunk is its offset in the log.
            written_bytes = max(int(path.stem) for path in directory.glob("log/wal/*.wal"))
            if written_bytes > 2 * get_max_log_bytes():
                break
        else:
            raise AssertionError(f"{written_bytes=}, {interval_bytes=}")
    # The 32 live documents have 1 MB.
    assert wait_until(lambda: count_bytes(directory.glob("files/*")) <= 8 * MIB)
