"""Creates a compatibility fixture with a released binary: create_fixture.py BINARY OUTPUT.tar.xz"""

import json
import os
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

SERVER_ADDRESSES = "127.0.0.1:9811,127.0.0.1:9812,127.0.0.1:9813"
GATEWAY_ADDRESS = "127.0.0.1:9810"
FILES = {
    "files/supply.txt": "Nestlé S.A. invokes force majeure against the third-party carrier.\n",
    "files/long.txt": "The tenant shall indemnify the landlord. " * 1000 + "Quitclaim.\n",
    "files/notice.eml": "From: counsel@example.com\nTo: clerk@example.org\nSubject: Notice\n"
    "Date: Thu, 15 Aug 2002 10:00:00 +0000\n\nWe terminate the lease for convenience.\n",
    "files/unknown.bin": "\0\1\2\3" * 100,
}


def run_command(*arguments: str, stdin: str = "") -> str:
    command = [sys.argv[1], *arguments]
    return subprocess.check_output(command, input=stdin, text=True)


def import_documents(numbers: range, version: str) -> None:
    documents = (
        {
            "id": f"case-{number}",
            "keywords": [f"client:c{number % 3}", f"matter:m{number % 7}", f"version:{version}"],
            "text": f"Lease number {number} ends in March.",
        }
        for number in numbers
    )
    run_command("import", "-", stdin="\n".join(map(json.dumps, documents)))


def set_option(path: Path, name: str, value: dict[str, int]) -> None:
    path.write_text(json.dumps(json.loads(path.read_text()) | {name: value}, indent=2))


def start_gateway(*, is_indexing: bool) -> subprocess.Popen[bytes]:
    set_option(Path("cluster/gateway-1/gateway.json"), "indexer", {"enabled": is_indexing})
    gateway = subprocess.Popen([sys.argv[1], "gateway", "cluster/gateway-1"])
    time.sleep(8)
    return gateway


def store_documents(processes: list[subprocess.Popen[bytes]]) -> None:
    processes.append(start_gateway(is_indexing=True))
    import_documents(range(1000), "imported")
    run_command("add", "files", "--keyword", "client:c0", "--keyword", "force majeure")
    for name, rule in [("walled", "--deny=matter:m1"), ("word", "--deny=quitclaim")]:
        key = run_command("api-key", "create", name, "--scope=read", "--require=client:c0", rule)
        Path(f"{name}.key").write_text(key)
    Path("revoked.key").write_text(run_command("api-key", "create", "revoked", "--scope=write"))
    run_command("compact")
    for first in range(0, 100, 5):
        import_documents(range(first, first + 5), "sealed")
    run_command("delete", *(f"case-{number}" for number in range(90, 110)))
    time.sleep(14)
    processes[-1].terminate()
    processes[-1].wait()
    # Without an indexer, the remaining updates stay in the log.
    processes.append(start_gateway(is_indexing=False))
    import_documents(range(995, 1005), "unsealed")
    run_command("delete", "case-0", "case-500", "case-1004")
    Path("late.txt").write_text("Café Müller L.L.C. waives its lien. " * 20)
    run_command("add", "late.txt", "--keyword", "client:c1")
    run_command("api-key", "revoke", "revoked")
    run_command("backup", "cluster.backup")
    run_command("export", "export.jsonl")


def create_fixture() -> None:
    run_command("init", "cluster", "--servers", SERVER_ADDRESSES, "--gateways", GATEWAY_ADDRESS)
    os.environ["SEALDEX_URL"] = f"http://{GATEWAY_ADDRESS}"
    os.environ["SEALDEX_API_KEY"] = Path("cluster/api.key").read_text().strip()
    Path("files").mkdir()
    for name, text in FILES.items():
        Path(name).write_text(text)
    processes = []
    try:
        for bundle in Path("cluster").glob("server-*"):
            set_option(bundle / "server.json", "log", {"snapshot_interval_bytes": 16384})
            processes.append(subprocess.Popen([sys.argv[1], "server", bundle]))
        store_documents(processes)
    finally:
        for process in processes:
            process.kill()
            process.wait()
    set_option(Path("cluster/gateway-1/gateway.json"), "indexer", {"enabled": True})


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, tarfile.open(sys.argv[2], "w:xz") as archive:
        os.chdir(directory)
        create_fixture()
        archive.add(".")
