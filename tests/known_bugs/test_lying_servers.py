"""Servers that lie, as mocks with a server's bundle, and a late acceptance of a loss."""

import asyncio
import contextlib
import ctypes
import fcntl
import http.client
import json
import os
import socket
import ssl
import struct
import time
from pathlib import Path

import psutil
import pytest
from harness import check_behavior, repeat_in_background, wait_until, write_file
from proxies import open_connection, start_thread

CLONE_NEWNET, SIOCSIFFLAGS, IFF_UP = 0x40000000, 0x8914, 1
PROPOSAL_VERSION = 10
# Includes future versions, so that both ends select the latest one of the binary.
ALPN_PROTOCOLS = [f"sealdex/{version}" for version in range(20, 9, -1)]
FRAME_HEADER = struct.Struct("<IQ")
# The postcard encodings of `Lane`, `Request` and `Result<Response, ServerError>`.
INTERACTIVE_LANE = b"\1"
PROPOSE, GET_STATUS = b"\2", b"\3"
COMMITTED = b"\0\2"
REJECTED_AS_JOB_CHANGED = b"\1\1\x0f"
# No authenticator, `first_index` 0, no conditions, no contents, and `OpenSession(Task::Repair)`.
REPAIR_SESSION_BODY = bytes(7) + b"\3\6"
PROPOSAL_MARKER = b"\xfc" + b"\xff" * 8 + b"\1" + bytes([PROPOSAL_VERSION])
OVERLOADED = b"\1\3"
# No job condition, no contents, and `Job(JobCommand::Create)`.
JOB_CREATION_MARKER = bytes(2) + b"\x14\0"
MAX_SESSIONS = 4096


@pytest.fixture
def network_namespace():
    """Move this thread, and what it starts, to a network namespace that has only loopback."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as previous:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("a network namespace needs CAP_SYS_ADMIN")
        try:
            with socket.socket() as control:
                fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH14x", b"lo", IFF_UP))
            yield
        finally:
            assert libc.setns(previous.fileno(), CLONE_NEWNET) == 0


def create_tls_context(process, protocol):
    """Return a context with the certificate of `process`."""
    _, role, bundle, *_ = process["command"]
    identity = json.loads(Path(bundle, f"{role}.json").read_text())["tls"]
    chain_path = Path(bundle, "chain.pem")
    chain_path.write_text(identity["certificate_pem"] + identity["private_key_pem"])
    context = ssl.SSLContext(protocol)
    context.load_cert_chain(chain_path)
    context.load_verify_locations(cadata=identity["authority_pem"])
    context.verify_mode = ssl.CERT_REQUIRED
    context.set_alpn_protocols(ALPN_PROTOCOLS)
    return context


def encode_frame(call_id, payload):
    return FRAME_HEADER.pack(len(payload), call_id) + payload


async def read_frame(reader):
    length, call_id = FRAME_HEADER.unpack(await reader.readexactly(FRAME_HEADER.size))
    return call_id, await reader.readexactly(length)


@contextlib.contextmanager
def reject_first_proposal(cluster, marker, reply, is_applied=False):
    """Make the only server answer the first proposal that contains `marker` with `reply`.

    Yield a list, to which that proposal is appended. The server gets it only if `is_applied`.
    """
    (server,), rejected, loop = cluster.servers, [], asyncio.new_event_loop()
    port = int(server["address"].split(":")[1])
    gateway_context = create_tls_context(cluster.gateway, ssl.PROTOCOL_TLS_CLIENT)

    async def copy_replies(reader, writer, false_replies):
        with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
            while True:
                call_id, true_reply = await read_frame(reader)
                writer.write(encode_frame(call_id, false_replies.pop(call_id, true_reply)))

    async def relay_connection(reader, writer):
        with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
            server_reader, server_writer = await asyncio.open_connection(
                "127.0.0.2", port, ssl=gateway_context, server_hostname="server-1.sealdex.invalid"
            )
            with contextlib.closing(server_writer):
                false_replies = {}
                copying = loop.create_task(copy_replies(server_reader, writer, false_replies))
                server_writer.write(await reader.readexactly(len(INTERACTIVE_LANE)))
                while not copying.done():
                    call_id, request = await read_frame(reader)
                    if request.startswith(PROPOSE) and marker in request and not rejected:
                        rejected.append(request)
                        false_replies[call_id] = reply
                        request = request if is_applied else GET_STATUS
                    server_writer.write(encode_frame(call_id, request))

    cluster.kill_process(server)
    server["command"][server["command"].index("--listen") + 1] = f"127.0.0.2:{port}"
    server_context = create_tls_context(server, ssl.PROTOCOL_TLS_SERVER)
    listening = asyncio.start_server(relay_connection, "127.0.0.1", port, ssl=server_context)
    listener = loop.run_until_complete(listening)
    thread = start_thread(loop.run_forever)
    try:
        cluster.restart_process(server)
        cluster.wait_until_ready()
        yield rejected
    finally:
        cluster.kill_process(cluster.gateway)
        listener.close()
        wait_until(lambda: not asyncio.all_tasks(loop), 5)
        loop.call_soon_threadsafe(loop.stop)
        thread.join()


@pytest.mark.usefixtures("network_namespace")
def test_revoked_key_stays_revoked_after_a_false_rejection(start_cluster, directory):
    cluster = start_cluster(server_count=1)
    api_key = cluster.create_api_key("departed", "--scope=read")
    cluster.run_cli("backup", directory / "backup")

    def get_search_status():
        return cluster.get_status_code("POST", "/v1/search", {"query": "lease"}, api_key=api_key)

    with reject_first_proposal(cluster, b"tombstones/", REJECTED_AS_JOB_CHANGED) as rejected:
        cluster.run_cli("api-key", "revoke", "departed")
        assert rejected
        assert get_search_status() == 401
        cluster.run_cli("restore", directory / "backup")
        status_code = get_search_status()
    check_behavior(status_code == 401, status_code)


@pytest.mark.usefixtures("network_namespace")
def test_restore_job_that_the_leader_falsely_refuses_gets_no_429(start_cluster, directory):
    store = write_file(directory / "store/.sealdex-store", "").parent
    settings = {"backup_stores": {"nas": {"directory": str(store)}}}
    cluster = start_cluster(server_count=1, settings=settings)
    cluster.put_document("memo", "lease")
    cluster.run_cli("backup", "--store=nas", "first")
    cluster.request_json("DELETE", "/v1/documents/memo")
    with reject_first_proposal(cluster, JOB_CREATION_MARKER, OVERLOADED, True) as rejected:
        body = {"store": "nas", "name": "first"}
        response = cluster.send_request("POST", "/v1/restore-jobs", body)
        assert rejected
        assert wait_until(lambda: cluster.search_ids("lease"), 30)
    check_behavior(response.status_code not in (429, 503), response.text)


@pytest.mark.usefixtures("network_namespace")
def test_uploads_succeed_while_a_follower_opens_repair_sessions(cluster):
    number = cluster.get_status()["leader"]
    leader, follower = cluster.servers[number - 1], cluster.servers[number % 3]
    context = create_tls_context(follower, ssl.PROTOCOL_TLS_CLIENT)
    body = bytes([len(REPAIR_SESSION_BODY)]) + REPAIR_SESSION_BODY
    commit_count = 0

    def open_sessions(*_):
        nonlocal commit_count
        hostname = f"server-{number}.sealdex.invalid"
        with context.wrap_socket(open_connection(leader), server_hostname=hostname) as connection:
            connection.sendall(INTERACTIVE_LANE)
            for call_id in range(256):
                request = PROPOSE + os.urandom(16) + b"\0" + PROPOSAL_MARKER + body + b"\0"
                connection.sendall(encode_frame(call_id, request))
            with connection.makefile("rb") as replies:
                for _ in range(256):
                    length, _ = FRAME_HEADER.unpack(replies.read(FRAME_HEADER.size))
                    commit_count += replies.read(length).startswith(COMMITTED)

    with repeat_in_background(open_sessions, 0.05):
        assert wait_until(lambda: commit_count > 0)
        # A leader that bounds the sessions never reaches this count.
        wait_until(lambda: commit_count > MAX_SESSIONS, 10)
        files = {"file": ("scan.bin", os.urandom(200_000))}
        response = cluster.send_request("PUT", "/v1/documents/scan", files=files)
    check_behavior(response.status_code == 200, response.text)


def test_paused_gateway_accepts_no_later_loss(start_cluster, directory):
    cluster = start_cluster(gateway_count=2)
    (intact, restored, lagging), (paused, writer) = cluster.servers, cluster.gateways
    cluster.put_document("memo", "lease")
    assert wait_until(lambda: all(entry["url"] for entry in cluster.get_status()["gateways"]))
    cluster.copy_disk(restored, directory / "old-disk")
    cluster.wait_until_ready()
    paused_process = psutil.Process(paused["pid"])
    paused_process.suspend()
    headers = {"Authorization": f"Bearer {cluster.api_key}", "Idempotency-Key": "key"}
    connection = http.client.HTTPConnection(paused["address"], timeout=60)
    with contextlib.closing(connection):
        connection.request("POST", "/v1/accept-loss", headers=headers)
        cluster.request_json("POST", "/v1/accept-loss", headers=headers, gateway_index=1)
        cluster.kill_process(lagging)
        request = ("DELETE", "/v1/documents/memo")
        assert wait_until(lambda: cluster.get_status_code(*request, gateway_index=1) == 200)
        cluster.kill_process(writer)
        cluster.kill_process(intact)
        cluster.erase_disk(restored, directory / "old-disk")
        cluster.restart_process(restored)
        cluster.restart_process(lagging)
        # A gateway refuses its waiting attempts after a pause of 10 seconds.
        time.sleep(11)
        paused_process.resume()
        response = connection.getresponse()
        body = response.read()
        check_behavior(response.status == 503 and b"gateway was paused" in body, body)
