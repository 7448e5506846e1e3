"""A temporary cluster on loopback, with a relay that records what its one server sees.

One server holds everything, so its view is that of all servers of a larger cluster together.
"""

import contextlib
import http.client
import json
import random
import shutil
import socket
import ssl
import struct
import subprocess
import tempfile
import threading
import time
from asyncio import (
    IncompleteReadError,
    StreamReader,
    StreamWriter,
    gather,
    new_event_loop,
    open_connection,
    start_server,
)
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

HOST = "127.0.0.1"
STARTUP_TIMEOUT_SECONDS = 60
PROTOCOL_NAMES = [f"sealdex/{version}" for version in range(1, 20)]
# The payload length and the call ID.
FRAME_HEADER = struct.Struct("<IQ")

# The payloads of a request and of its response.
Call = tuple[bytes, bytes]


def create_tls_context(settings_path: Path, purpose: ssl.Purpose) -> ssl.SSLContext:
    identity = json.loads(settings_path.read_text())["tls"]
    context = ssl.create_default_context(purpose, cadata=identity["authority_pem"])
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.set_alpn_protocols(PROTOCOL_NAMES)
    chain_path = settings_path.with_suffix(".pem")
    chain_path.write_text(identity["certificate_pem"] + identity["private_key_pem"])
    context.load_cert_chain(chain_path)
    return context


async def forward_frames(
    reader: StreamReader, writer: StreamWriter, on_frame: Callable[[int, bytes], None]
) -> None:
    with contextlib.closing(writer), contextlib.suppress(IncompleteReadError, OSError):
        while True:
            header = await reader.readexactly(FRAME_HEADER.size)
            length, call_id = FRAME_HEADER.unpack(header)
            payload = await reader.readexactly(length)
            on_frame(call_id, payload)
            writer.write(header + payload)
            await writer.drain()


class RecordedCluster:
    def __init__(self, directory: Path, server_port: int, gateway_port: int) -> None:
        self.calls: list[Call] = []
        self.server_port = server_port
        self.api_key = (directory / "api.key").read_text().strip()
        self.connection = http.client.HTTPConnection(HOST, gateway_port)
        self.gateway_context = create_tls_context(
            directory / "gateway-1/gateway.json", ssl.Purpose.SERVER_AUTH
        )

    async def relay_connection(self, reader: StreamReader, writer: StreamWriter) -> None:
        requests: dict[int, bytes] = {}

        def record_response(call_id: int, response: bytes) -> None:
            if response and (request := requests.pop(call_id, b"")):
                self.calls.append((request, response))

        with (
            contextlib.closing(writer),
            contextlib.suppress(IncompleteReadError, OSError),
        ):
            server_reader, server_writer = await open_connection(
                HOST, self.server_port, ssl=self.gateway_context
            )
            lane = await reader.readexactly(1)
            server_writer.write(lane)
            await gather(
                forward_frames(reader, server_writer, requests.__setitem__),
                forward_frames(server_reader, writer, record_response),
            )

    def send_request(self, path: str, body: str | None = None) -> tuple[Any, list[Call]]:
        """Returns the gateway's JSON response, and the calls that the server answered meanwhile."""
        self.calls = []
        headers = {"Authorization": f"Bearer {self.api_key}"}
        self.connection.request("GET" if body is None else "POST", path, body, headers)
        response = self.connection.getresponse()
        text = response.read()
        if response.status != 200:
            raise ConnectionError(f"{path} returned status {response.status}: {text!r}")
        return json.loads(text), list(self.calls)

    def import_segments(self, documents: list[dict[str, Any]], segment_count: int) -> None:
        """Divides `documents` among segments at random. A document's ID is its index."""
        lines = [json.dumps({"id": str(index)} | fields) for index, fields in enumerate(documents)]
        random.Random(0).shuffle(lines)
        for index in range(segment_count):
            self.send_request("/v1/import", "\n".join(lines[index::segment_count]))
        self.wait_until_ready()
        if (actual := self.send_request("/v1/status")[0]["segment_count"]) != segment_count:
            raise RuntimeError(f"the cluster has {actual} segments, expected {segment_count}")

    def send_search(self, body: dict[str, Any]) -> tuple[Any, list[Call]]:
        return self.send_request("/v1/search", json.dumps(body))

    def check_search(self, body: dict[str, Any], expected: list[int]) -> list[Call]:
        response, calls = self.send_search(body)
        if sorted(map(int, response["ids"])) != expected:
            raise RuntimeError(f"wrong answer for {body}")
        return calls

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        while True:
            try:
                self.send_search({"keywords": ["startup"]})
                return
            except ConnectionError:
                if time.monotonic() > deadline:
                    raise
                self.connection.close()
                time.sleep(0.2)


def find_free_port() -> int:
    with socket.create_server((HOST, 0)) as listener:
        return int(listener.getsockname()[1])


def create_deployment(
    binary: Path, directory: Path, ports: list[int], template: Path | None
) -> None:
    """Uses the keys of the deployment `template`, which it creates if necessary.

    `ports` are those of the server and of the gateway.
    """
    source = template or directory
    if not (source / "deployment.json").exists():
        addresses = [f"--servers={HOST}:1", f"--gateways={HOST}:2"]
        subprocess.run(
            [binary.resolve(), "init", source, *addresses],
            check=True,
            capture_output=True,
        )
    if template:
        shutil.copytree(template, directory, dirs_exist_ok=True)
    for path in directory.rglob("*.json"):
        for placeholder, port in enumerate(ports, 1):
            path.write_text(path.read_text().replace(f'"{HOST}:{placeholder}"', f'"{HOST}:{port}"'))


@contextlib.contextmanager
def start_cluster(
    binary: Path, indexer_settings: dict[str, int], template: Path | None = None
) -> Iterator[RecordedCluster]:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        listener = socket.create_server((HOST, 0))
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        server_port, gateway_port = find_free_port(), find_free_port()
        create_deployment(binary, directory, [listener.getsockname()[1], gateway_port], template)
        settings_path = directory / "gateway-1/gateway.json"
        # Without merges, each import stays a segment of its own.
        indexer = {"enabled": False, "min_segment_pairs": 0} | indexer_settings
        settings = json.loads(settings_path.read_text()) | {"indexer": indexer}
        settings_path.write_text(json.dumps(settings))
        cluster = RecordedCluster(directory, server_port, gateway_port)

        context = create_tls_context(directory / "server-1/server.json", ssl.Purpose.CLIENT_AUTH)
        loop = new_event_loop()
        loop.run_until_complete(start_server(cluster.relay_connection, sock=listener, ssl=context))
        threading.Thread(target=loop.run_forever, daemon=True).start()
        for role, port in [("server", server_port), ("gateway", gateway_port)]:
            options = [f"--listen={HOST}:{port}", f"--log-file={directory / role}.log"]
            process = subprocess.Popen([binary.resolve(), role, directory / f"{role}-1", *options])
            stack.enter_context(process)
            stack.callback(process.kill)
        cluster.wait_until_ready()
        yield cluster
