"""Creates a compatibility fixture with a released binary: create_fixture.py BINARY OUTPUT.tar.xz"""

import json
import os
import subprocess
import sys
import tarfile
import tempfile
import time
import zipfile
from collections.abc import Callable
from pathlib import Path

# The servers take the next three ports, and further gateways those after them.
GATEWAY_PORT = 9830
SEAL_SECONDS = 13
MIN_SEGMENT_PAIRS = 200
HOLDS = {
    "labels": "matter:m2 client:c0",
    "either": "landlord OR carrier",
    "quoted-not": 'convenience "not" cause',
    "odd-label": "client:acme",
    "odd-exclusion": "set:odd privileged NOT USC",
    "odd-amount": "set:odd $500",
    "odd-date": "set:odd date:2020",
    "odd-proximity": "set:odd trade w/3 secret*",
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
# Each becomes a document "odd/label-INDEX". Everything under "odd/" has the label "set:odd".
ODD_LABELS = [
    "client:acme",
    "adverse client:acme",
    "client: acme",
    "client :acme",
    "client:acme year:2019",
    "client:acme,beta",
    "client:acme|client:beta",
    "client:acme.",
    "client:Ácme",
    "client:o\u2019brien",
    "client:o'brien",
    'client:"Smith, John"',
    "client:Smith, John",
    "client:\u0149",
    "re date:2020-01-01",
    "date:2020-02-02",
    "public",
    "trade secret",
]
ODD_TEXTS = [
    "A public filing about client:acme.",
    "Privileged memo on 15 U. S. C. 78 and a trade secret.",
    "Privileged memo: pay $500 or 5% at once, a mis-\nstatement.",
]
ALTERNATIVE_MESSAGE = (
    "From: ann@example.net\nSubject: Invoice date:2020-03-03\n"
    "Date: Mon, 1 Jun 1998 10:00:00 +0000\n"
    'Content-Type: multipart/alternative; boundary="b"\n\n'
    "--b\nContent-Type: text/plain\n\nPlease pay $500.\n"
    "--b\nContent-Type: text/html\n\n<p>Please pay $500.</p>\n--b--\n"
)
ODD_FILES = {
    "odd/acme/amounts.txt": "Series 5, $.01 par value, a $5m-\nplus deal,"
    " 1007,00 €. 利率为 .5% 每年",
    "odd/acme/invoice.eml": ALTERNATIVE_MESSAGE,
    "odd/beta/mailbox.mbox": "From ann Mon Jun  1 10:00:00 1998\n"
    + ALTERNATIVE_MESSAGE
    + "\nFrom bob Tue Jun  1 10:00:00 1999\nFrom: bob@example.net\nSubject: Receipt\n"
    "Date: Tue, 1 Jun 1999 10:00:00 +0000\n\nPaid in full.\n",
}
ODD_KEYS = {
    "odd-all": [],
    "odd-require-label": ["--require=client:acme"],
    "odd-require-word": ["--require=public"],
    "odd-deny-label": ["--deny=client:acme"],
    "odd-deny-quoted": ['--deny=client:"Smith, John"', "--deny=client:o'brien"],
    "odd-deny-word": ["--deny=usc", "--deny=public"],
    "odd-walled": [],
}

Processes = list[subprocess.Popen[bytes]]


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


def import_odd_documents(prefix: str) -> None:
    labelled = (
        {"id": f"odd/{prefix}label-{index}", "keywords": ["set:odd", label], "text": "A note."}
        for index, label in enumerate(ODD_LABELS)
    )
    texts = (
        {"id": f"odd/{prefix}text-{index}", "keywords": ["set:odd"], "text": text}
        for index, text in enumerate(ODD_TEXTS)
    )
    run_command("import", "-", stdin="\n".join(map(json.dumps, [*labelled, *texts])))


def store_odd_data() -> None:
    import_odd_documents("")
    with zipfile.ZipFile("odd/beta/bundle.zip", "w") as archive:
        archive.writestr("invoice.eml", ALTERNATIVE_MESSAGE)
        archive.writestr("memo.txt", ODD_TEXTS[1])
    run_command("add", "odd", "--keyword=set:odd", "--path-labels={client}")
    for name, options in ODD_KEYS.items():
        key = run_command("api-key", "create", name, "--scope=write", *options)
        Path(f"{name}.key").write_text(key)
    run_command("group", "set", "odd-grant", "--scope=read", "--grant=public")
    run_command("wall", "set", "odd-wall", "--deny=client:beta", "--person=odd-walled")


def record_answers() -> None:
    """Saves the IDs under "odd/" that each key reads, and those that each hold's query matches."""
    readable_ids = {
        name: run_command(
            "search", "set:odd", f"--api-key={Path(f'{name}.key').read_text().strip()}"
        ).splitlines()
        for name in ODD_KEYS
    }
    held_ids = {
        name: run_command("search", "--query", query).splitlines()
        for name, query in HOLDS.items()
        if name.startswith("odd-")
    }
    answers = {"readable_ids": readable_ids, "held_ids": held_ids}
    Path("answers.json").write_text(json.dumps(answers, indent=2))


def store_documents(processes: Processes) -> None:
    for name, text in (FILES | ODD_FILES).items():
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).write_text(text)
    processes.append(start_gateway(is_indexing=True))
    import_documents(range(1000), "imported")
    run_command("add", "files", "--keyword", "client:c0", "--keyword", "force majeure")
    store_access_rules()
    store_odd_data()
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
    import_odd_documents("unsealed-")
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
    record_answers()
    Path("status.json").write_text(run_command("status", "--json"))
    print(run_command("hold", "list"), run_command("status"))


def run_cluster(
    gateway_port: int, store_data: Callable[[Processes], None], gateway_count: int
) -> None:
    addresses = [f"127.0.0.1:{gateway_port + offset}" for offset in range(3 + gateway_count)]
    servers, gateways = ",".join(addresses[1:4]), ",".join([addresses[0], *addresses[4:]])
    run_command("init", "cluster", "--servers", servers, "--gateways", gateways)
    os.environ["SEALDEX_URL"] = f"http://{addresses[0]}"
    os.environ["SEALDEX_API_KEY"] = Path("cluster/api.key").read_text().strip()
    processes = []
    try:
        for bundle in Path("cluster").glob("server-*"):
            set_option(bundle / "server.json", "log", {"snapshot_interval_bytes": 16384})
            processes.append(subprocess.Popen([sys.argv[1], "server", bundle]))
        store_data(processes)
    finally:
        for process in processes:
            process.kill()
            process.wait()
    configure_indexer(is_enabled=True)


def create_fixture(
    gateway_port: int, store_data: Callable[[Processes], None], gateway_count: int = 1
) -> None:
    with tempfile.TemporaryDirectory() as directory, tarfile.open(sys.argv[2], "w:xz") as archive:
        os.chdir(directory)
        run_cluster(gateway_port, store_data, gateway_count)
        archive.add(".")


if __name__ == "__main__":
    create_fixture(GATEWAY_PORT, store_documents)
