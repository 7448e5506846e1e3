#!/usr/bin/env python3
"""Measure the rate at which this machine can send to several others at once."""

import argparse
import socket
import socketserver
import time
from concurrent.futures import ThreadPoolExecutor

BLOCK = bytes(1 << 20)
DURATION_SECONDS = 5


class DiscardingHandler(socketserver.BaseRequestHandler):
    """Discards what a connection sends, and then closes it."""

    def handle(self) -> None:
        """Read to the end of the stream."""
        buffer = bytearray(BLOCK)
        while self.request.recv_into(buffer):
            pass


def send_blocks(host: str, port: int) -> int:
    """Send for DURATION_SECONDS, wait until `host` has read everything, and return the bytes."""
    deadline, sent_bytes = time.monotonic() + DURATION_SECONDS, 0
    with socket.create_connection((host, port)) as connection:
        while time.monotonic() < deadline:
            connection.sendall(BLOCK)
            sent_bytes += len(BLOCK)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
    return sent_bytes


def main() -> None:
    """Receive if no host is named, and otherwise print the rate of sending to all of them."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="*", help="machines that run this program without hosts")
    parser.add_argument("--port", type=int, default=7901)
    arguments = parser.parse_args()
    if not arguments.hosts:
        socketserver.ThreadingTCPServer(("", arguments.port), DiscardingHandler).serve_forever()
    start = time.monotonic()
    with ThreadPoolExecutor(len(arguments.hosts)) as pool:
        sent_bytes = sum(pool.map(lambda host: send_blocks(host, arguments.port), arguments.hosts))
    print(f"{sent_bytes / (time.monotonic() - start) / 1e6:.0f} MB/s")


if __name__ == "__main__":
    main()
