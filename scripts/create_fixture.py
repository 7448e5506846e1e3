"""Creates a compatibility fixture with a released binary: create_fixture.py BINARY OUTPUT.tar.xz"""

import json
import os
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

SERVER_ADDRESSES = "127.0.0.1:9821,127.0.0.1:9822,127.0.0.1:9823"
GATEWAY_ADDRESS = "127.0.0.1:9820"
SEAL_SECONDS = 13
MIN_SEGMENT_PAIRS = 200
HOLDS = {
    "labels": "matter:m2 client:c0",
    "lower-case-or": "landlord or carrier",
    "lower-case-not": "convenience not cause",
}
FILES = {
    "files/supply.txt": "Nestlé S.A. invokes force majeure against the third-party carrier"
    " or the landlord.\n",
    "files/long.txt": "The tenant shall indemnify the landlord. " * 1000 + "Quitclaim.\n",
    "files/notice.eml": "From: counsel@example.com\nTo: clerk@example.org\nSubject: Notice\n"
    "Date: Thu, 15 Aug 2002 10:00:00 +0000\n\n"
    "We terminate the lease for convenience, not for cause.\n",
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


def configure_indexer(*, is_enabled: bool) -> None:
    options = {"enabled": is_enabled, "min_segment_pairs": MIN_SEGMENT_PAIRS}
    set_option(Path("cluster/gateway-1/gateway.json"), "indexer", options)


def start_gateway(*, is_indexing: bool) -> subprocess.Popen[bytes]:
    configure_indexer(is_enabled=is_indexing)
    gateway = subprocess.Popen([sys.argv[1], "gateway", "cluster/gateway-1"])
    time.sleep(5)
    return gateway


def store_access_rules() -> None:
    for name, *options in [
        ("walled", "--scope=read", "--require=client:c0", "--deny=matter:m1"),
        ("word", "--scope=read", "--require=client:c0", "--deny=quitclaim"),
        ("person", "--scope=write", "--person=associate@example.com", "--expires=2100-01-01"),
        ("revoked", "--scope=write"),
    ]:
        Path(f"{name}.key").write_text(run_command("api-key", "create", name, *options))
    run_command("group", "set", "litigation", "--scope=write", "--grant=matter:m1", "--export")
    run_command("wall", "set", "conflict", "--deny=client:c2", "--person=associate@example.com")
    run_command("wall", "set", "team", "--deny=matter:m3", "--group=litigation")


def store_documents(processes: list[subprocess.Popen[bytes]]) -> None:
    processes.append(start_gateway(is_indexing=True))
    import_documents(range(1000), "imported")
    run_command("add", "files", "--keyword", "client:c0", "--keyword", "force majeure")
    store_access_rules()
    import_documents(range(44), "sealed")
    run_command("label", "case-200", "--add=date:2010-05-01")
    run_command("compact")
    # Each run is under a sixteenth of the previous one, so none merge. The last has no segment.
    import_documents(range(45, 90), "sealed")
    time.sleep(SEAL_SECONDS)
    import_documents(range(44, 45), "sealed")
    run_command("delete", *(f"case-{number}" for number in range(90, 110)))
    time.sleep(SEAL_SECONDS)
    processes[-1].terminate()
    processes[-1].wait()
    # Without an indexer, the remaining updates stay in the log.
    processes.append(start_gateway(is_indexing=False))
    import_documents(range(995, 1005), "unsealed")
    run_command("delete", "case-0", "case-500", "case-1004")
    for name, query in HOLDS.items():
        run_command("hold", "create", name, query)
    Path("late.txt").write_text("Café Müller L.L.C. waives its lien. " * 20)
    run_command("backup", "base.backup")
    run_command("add", "late.txt", "--keyword", "client:c1")
    run_command("label", "case-300", "--add=date:2012-01-31")
    run_command("api-key", "revoke", "revoked")
    run_command("backup", "cluster.backup", "--since=base.backup")
    run_command("export", "export.jsonl")
    Path("status.json").write_text(run_command("status", "--json"))
    print(run_command("hold", "list"), run_command("status"))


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
    configure_indexer(is_enabled=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, tarfile.open(sys.argv[2], "w:xz") as archive:
        os.chdir(directory)
        create_fixture()
        archive.add(".")
