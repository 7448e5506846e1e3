"""Measure a gateway under overload, on a new local cluster.

See journal/decisions/resources/overload.md.
"""

import argparse
import asyncio
import io
import json
import random
import statistics
import subprocess
import tempfile
import time
import zipfile
from collections import Counter
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, replace
from pathlib import Path

CLIENT_TIMEOUT_SECONDS = 2.0
STEP_SECONDS = 15
SCAN = Path(__file__).parents[2] / "crates/sealdex-extract/tests/fixtures/scan.pdf"


@dataclass
class Reply:
    status: int  # 0 after a timeout
    seconds: float
    body: bytes


Request = Coroutine[None, None, Reply]


@dataclass
class User:
    port: int
    key: str

    async def send_request(
        self, route: str, body: object, timeout: float = 600, headers: str = ""
    ) -> Reply:
        """Use a new connection, and close it after `timeout` seconds."""
        content = body if isinstance(body, bytes) else json.dumps(body).encode()
        headers += f"Authorization: Bearer {self.key}\r\nContent-Length: {len(content)}\r\n"
        start = time.monotonic()
        reader, writer = await asyncio.open_connection("127.0.0.1", self.port)
        writer.write(f"{route} HTTP/1.0\r\n{headers}\r\n".encode() + content)
        try:
            response = await asyncio.wait_for(reader.read(), start + timeout - time.monotonic())
        except (TimeoutError, ConnectionError):
            response = b""
        writer.close()
        seconds = time.monotonic() - start
        return Reply(int(response[9:12] or 0), seconds, response.partition(b"\r\n\r\n")[2])

    def upload_file(self, name: str, content: bytes) -> Request:
        head = f'--=b=\r\nContent-Disposition: form-data; name="file"; filename="{name}"\r\n\r\n'
        headers = 'Content-Type: multipart/form-data; boundary="=b="\r\n'
        body = head.encode() + content + b"\r\n--=b=--\r\n"
        return self.send_request(f"PUT /v1/documents/{name}", body, headers=headers)

    async def create_user(self, name: str) -> "User":
        reply = await self.send_request("POST /v1/api-keys", {"name": name, "scope": "write"})
        return replace(self, key=json.loads(reply.body)["key"])

    async def import_texts(self, count: int, word_count: int) -> None:
        lines = (json.dumps({"id": str(n), "text": create_text(word_count)}) for n in range(count))
        reply = await self.send_request("POST /v1/import", "\n".join(lines).encode())
        assert reply.status == 200, reply


def create_text(word_count: int) -> str:
    return " ".join(f"w{int(20_000 ** random.random())}" for _ in range(word_count))


def print_replies(name: str, replies: list[Reply]) -> None:
    seconds = [reply.seconds for reply in replies if reply.status == 200] or [0]
    statuses = dict(Counter(reply.status for reply in replies))
    print(f"{name}: {statuses}, median {statistics.median(seconds):.3f} s, max {max(seconds):.3f}")
    for body, _ in Counter(reply.body for reply in replies if reply.status > 200).most_common(1):
        print(" ", body.decode())


async def run_open_loop(name: str, rate: float, send: Callable[[], Request]) -> None:
    start = time.monotonic()
    tasks = []
    for index in range(int(rate * STEP_SECONDS)):
        if (delay := start + index / rate - time.monotonic()) > 0:
            await asyncio.sleep(delay)
        tasks.append(asyncio.create_task(send()))
    print_replies(name, await asyncio.gather(*tasks))


async def run_closed_loop(name: str, concurrency: int, send: Callable[[], Request]) -> float:
    end = time.monotonic() + STEP_SECONDS
    replies: list[Reply] = []

    async def repeat_request() -> None:
        while time.monotonic() < end:
            replies.append(await send())

    await asyncio.gather(*(repeat_request() for _ in range(concurrency)))
    print_replies(name, replies)
    return sum(reply.status == 200 for reply in replies) / STEP_SECONDS


async def measure_searches(admin: User, light: User) -> None:
    await admin.import_texts(100_000, 40)
    users = await asyncio.gather(*(admin.create_user(f"user{n}") for n in range(60)))

    queries = [{"query": create_text(2), "limit": 10} for _ in range(20_000)]
    bodies = [json.dumps({"searches": random.sample(queries, 200)}).encode() for _ in range(500)]

    def send_searches(user: User) -> Request:
        body = random.choice(bodies)
        return user.send_request("POST /v1/multi-search", body, CLIENT_TIMEOUT_SECONDS)

    def send_heavy() -> Request:
        return send_searches(random.choice(users))

    def send_update() -> Request:
        return admin.send_request("PUT /v1/documents/d", {"text": "a"}, CLIENT_TIMEOUT_SECONDS)

    capacity = await run_closed_loop("peak", 16, send_heavy)
    await asyncio.gather(
        run_open_loop("3 times the peak", 3 * capacity, send_heavy),
        run_open_loop("light user", 1, lambda: send_searches(light)),
        run_open_loop("updates", 20, send_update),
    )
    await run_closed_loop("peak afterwards", 16, send_heavy)


async def measure_phrases(admin: User, light: User) -> None:
    await admin.import_texts(5000, 1000)

    def send_search(user: User, query: str, timeout: float = 600) -> Request:
        return user.send_request("POST /v1/search", {"query": query, "limit": 1}, timeout)

    await asyncio.gather(*(send_search(admin, "w1 w/5 w2*", 0.5) for _ in range(16)))
    print_replies("after 16 abandoned searches", [await send_search(admin, "w1 w/5 w2*")])
    await asyncio.gather(
        run_closed_loop("heavy user", 64, lambda: send_search(admin, "w1 w/5 w2*")),
        run_open_loop("light user", 5, lambda: send_search(light, '"w19000 w1" w1900*')),
    )


async def measure_scans(admin: User, light: User) -> None:
    await light.upload_file("a.txt", b"a lease")
    scan = SCAN.read_bytes()
    excerpt = {"query": "lease", "excerpt_only": True}
    await asyncio.gather(
        run_closed_loop("scans", 32, lambda: admin.upload_file(f"{random.random()}.pdf", scan)),
        run_open_loop(
            "excerpts", 1, lambda: light.send_request("POST /v1/documents/a.txt/text", excerpt)
        ),
        run_open_loop("uploads", 1, lambda: light.upload_file("b.html", b"<p>a")),
    )


async def measure_archives(admin: User, _: User) -> None:
    file = io.BytesIO()
    with zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("a.txt", (create_text(100) + " " * 4000) * 7000)
    uploads = (admin.upload_file(f"{n}.zip", file.getvalue()) for n in range(32))
    print_replies("archives", await asyncio.gather(*uploads))


async def measure_mailbox(admin: User, _: User) -> None:
    texts = [create_text(1000) for _ in range(12_000)] + ["escrow"]
    mailbox = "".join(f"From a 1:00\nFrom: a@b\nSubject: c\n\n{text}\n\n" for text in texts)
    print_replies(f"{len(mailbox)} bytes", [await admin.upload_file("a", mailbox.encode())])
    for excerpt_only in (True, False):
        body = {"query": "escrow", "excerpt_only": excerpt_only}
        replies = [await admin.send_request("POST /v1/documents/a/text", body) for _ in range(3)]
        print_replies(f"{excerpt_only=}", replies)


SCENARIOS = {
    "searches": measure_searches,
    "phrases": measure_phrases,
    "scans": measure_scans,
    "archives": measure_archives,
    "mailbox": measure_mailbox,
}


async def run_scenario(name: str, directory: Path) -> None:
    address = json.loads((directory / "cluster.json").read_text())["gateways"][0]["address"]
    admin = User(int(address.split(":")[1]), (directory / "api.key").read_text().strip())
    await SCENARIOS[name](admin, await admin.create_user("light"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--cpus", default="0,1", help="the CPUs of the whole cluster")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        command = ["taskset", "-c", arguments.cpus, "prlimit", f"--data={8 << 30}"]
        command += [arguments.binary, "local", "--servers=3", "--port=0", "--data-dir", directory]
        status = [arguments.binary, "status", "--cluster-dir", directory]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as cluster:
            try:
                while subprocess.run(status, capture_output=True, check=False).returncode:
                    assert cluster.poll() is None, "the cluster did not start"
                    time.sleep(0.3)
                asyncio.run(run_scenario(arguments.scenario, Path(directory)))
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
