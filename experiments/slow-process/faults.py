"""Slows one process of a cluster that runs in a private network namespace.

Each process has its port as its group ID, by which nftables recognizes its connections.
"""

import asyncio
import contextlib
import multiprocessing
import socket
import struct
import subprocess
import time
from pathlib import Path

RELAY_PORT = 23000
SO_ORIGINAL_DST = 80
LINK_MEGABITS = 20
DELAY_SECONDS = 0.4


def load_rules(hook: str, rules: list[str]) -> None:
    """Add a chain with `rules` to the output path."""
    body = "\n".join(rules)
    text = f"table ip faults {{ chain {hook}_output {{ type {hook} hook output priority 0;\n"
    subprocess.run(["nft", "-f", "-"], input=f"{text}{body}\n}}\n}}\n", text=True, check=True)


def mark_connections(port: int) -> None:
    """Classify the packets of the process with `port`: 1:10 from it, and 1:11 to it."""
    rules = [f"ct state new meta skgid {port} ct mark set 1"]
    rules.append(f"ct state new tcp dport {port} ct mark set 2")
    for mark, sent, received in [(1, "original", "reply"), (2, "reply", "original")]:
        rules.append(f"ct mark {mark} ct direction {sent} meta priority set 1:10")
        rules.append(f"ct mark {mark} ct direction {received} meta priority set 1:11")
    load_rules("filter", rules)


def limit_link() -> None:
    """Limit each direction of the marked connections, with a queue of 100 ms."""
    commands = ["qdisc add dev lo root handle 1: htb direct_qlen 100000"]
    for name in ["1:10", "1:11"]:
        rate = f"rate {LINK_MEGABITS}mbit quantum 9000"
        commands.append(f"class add dev lo parent 1: classid {name} htb {rate}")
        commands.append(f"qdisc add dev lo parent {name} bfifo limit {LINK_MEGABITS * 12_500}")
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


async def forward_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, flag_path: Path
) -> None:
    """Copy one direction, with half of the delay while `flag_path` exists."""
    queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(256)

    async def write_when_due() -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while (item := await queue.get())[1]:
                await asyncio.sleep(item[0] - time.monotonic())
                writer.write(item[1])
                await writer.drain()

    writing = asyncio.create_task(write_when_due())
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            await queue.put((time.monotonic() + flag_path.exists() * DELAY_SECONDS / 2, data))
    await queue.put((0, b""))
    await writing


async def serve_relay(flag_path: Path) -> None:
    """Forward each redirected connection to its original port."""

    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        address = writer.get_extra_info("socket").getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
        with contextlib.suppress(OSError), contextlib.closing(writer):
            port = struct.unpack("!2xH12x", address)[0]
            peer_reader, peer_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(
                forward_bytes(reader, peer_writer, flag_path),
                forward_bytes(peer_reader, writer, flag_path),
            )

    server = await asyncio.start_server(relay_connection, "127.0.0.1", RELAY_PORT, limit=1 << 20)
    await server.serve_forever()


def start_relay(port: int, flag_path: Path) -> None:
    """Send the connections between the process with `port` and other processes through a relay."""
    target = f"redirect to :{RELAY_PORT}"
    rules = [f"meta skgid {port} meta l4proto tcp {target}"]
    load_rules("nat", [*rules, f"meta skgid != 0 tcp dport {port} {target}"])
    relay = multiprocessing.get_context("fork").Process(
        target=lambda: asyncio.run(serve_relay(flag_path)), daemon=True
    )
    relay.start()
