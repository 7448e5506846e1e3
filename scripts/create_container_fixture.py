"""Creates the fixture with containers, mail labels and a synchronized drive, with the binary of
commit d5e956bc: create_container_fixture.py BINARY OUTPUT.tar.xz"""

import json
import subprocess
import sys
import time
import zipfile
from pathlib import Path

from create_fixture import (
    SEAL_SECONDS,
    Processes,
    create_fixture,
    import_documents,
    run_command,
    set_option,
    start_gateway,
)

GATEWAY_PORT = 9860
HOLDS = {
    "mailbox": "rebate AND privileged",
    "subject-label": "subject:tax",
    "nested-proximity": "(trade w/3 secret) w/5 formula",
}
WALLS = {"word": "merger", "cc-label": "cc:board", "client": "client:beta"}
QUERIES = [
    "lease AND march",
    "version:imported",
    "version:sealed",
    "version:unsealed AND client:c1",
    '"number 7 ends"',
    "kind:mail",
    "from:ann",
    "date:2003",
    "müller",
    "client:acme",
    "matter:lease",
    "team:hr",
]
DOCUMENTS = [
    {"id": "labels/subject", "keywords": ["subject:tax"], "text": "A return."},
    {"id": "labels/cc", "keywords": ["cc:board"], "text": "The minutes."},
    {"id": "labels/bcc", "keywords": ["bcc:auditor"], "text": "The accounts."},
    {"id": "labels/spaced", "keywords": ["client: omega"], "text": "A retainer."},
    {"id": "labels/decimal", "keywords": ["rate:12.50"], "text": "A fee."},
    {"id": "labels/timestamp", "keywords": ["sent:2020-01-02T10:00:00Z"], "text": "A receipt."},
    {"id": "texts/near", "keywords": ["set:texts"], "text": "The trade secret is a formula."},
    {
        "id": "texts/far",
        "keywords": ["set:texts"],
        "text": "A trade secret. " + "Then more. " * 20 + "A secret formula, a trade formula.",
    },
]
DRIVE_FILES = {
    "drive/clients/Acme/lease/draft.txt": "The first draft of the sublease.",
    "drive/clients/Acme/lease/deleted.txt": "A draft whose document was deleted.",
    "drive/clients/Acme/lease/vanished.txt": "A draft whose file was removed.",
    "drive/clients/Acme/lease/old-name.txt": "A draft whose file was renamed.",
    "drive/clients/Acme/lease/labelled.txt": "A draft with a label that no rule gives.",
    "drive/clients/Beta/audit/report.txt": "The report behind a wall.",
    "drive/clients/Beta/audit/deleted.txt": "A report whose document was deleted.",
    "drive/hr/policy.txt": "The vacation policy.",
    "drive/notice.txt": "A notice without a rule.",
}


def format_message(subject: str, body: str, year: int, headers: str = "") -> str:
    return (
        f"From: ann@example.net\nTo: bob@example.org\n{headers}Subject: {subject}\n"
        f"Date: 1 Jun {year} 10:00:00 +0000\n\n{body}\n"
    )


def format_mailbox(*messages: str) -> str:
    return "\n".join(f"From ann Mon Jun  1 10:00:00 1998\n{message}" for message in messages)


HELD_MAILBOX = format_mailbox(
    format_message("Pricing", "The rebate is ten percent.", 1998),
    format_message("Advice", "Privileged: do not offer a discount.", 1999),
    format_message("Lunch", "A sandwich at noon.", 2000, "Cc: carol@example.com\n"),
)
OPEN_MAILBOX = format_mailbox(
    format_message("Hearing", "The hearing is adjourned.", 2001),
    format_message("Deposition", "The deposition is scheduled.", 2002),
)
COPIED_MESSAGE = format_message(
    "Tax audit",
    "The ledger is attached.",
    2003,
    "Cc: Board <board@example.com>\nBcc: auditor@example.com\n",
)


def write_files(files: dict[str, str]) -> None:
    for name, text in files.items():
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).write_text(text)


def write_archive(name: str, members: dict[str, str]) -> None:
    with zipfile.ZipFile(name, "w") as archive:
        for member_name, text in members.items():
            archive.writestr(member_name, text)


def store_files() -> None:
    write_files(
        {
            "containers/held.mbox": HELD_MAILBOX,
            "containers/open.mbox": OPEN_MAILBOX,
            "mail/copied.eml": COPIED_MESSAGE,
        }
    )
    members = {"plan.txt": "The merger closes in May.", "menu/week.txt": "Soup on Monday."}
    write_archive("containers/walled.zip", members)
    run_command("add", *sorted(map(str, Path("containers").iterdir())), "--keyword=kind:container")
    run_command("add", "mail/copied.eml", "--keyword=kind:mail")
    run_command("import", "-", stdin="\n".join(map(json.dumps, DOCUMENTS)))


def synchronize_drive() -> None:
    write_files(DRIVE_FILES)
    run_command("add", "drive/clients", "--path-labels={client}/{matter}")
    run_command("add", "drive/hr", "--keyword=team:hr")
    run_command("add", "drive", "--sync", "--delete")
    lease = Path("drive/clients/Acme/lease")
    run_command("delete", f"{lease}/deleted.txt", "drive/clients/Beta/audit/deleted.txt")
    run_command("label", f"{lease}/labelled.txt", "--add=status:final")
    (lease / "vanished.txt").unlink()
    (lease / "old-name.txt").rename(lease / "new-name.txt")
    run_command("add", "drive", "--sync", "--delete")


def store_access_rules() -> None:
    for name, keyword in WALLS.items():
        Path(f"{name}.key").write_text(run_command("api-key", "create", name, "--scope=write"))
        run_command("wall", "set", name, f"--deny={keyword}", f"--person={name}")
    for name, query in HOLDS.items():
        run_command("hold", "create", name, query)


def search_ids(*arguments: str) -> list[str]:
    return sorted(run_command("search", *arguments).splitlines())


def record_answers() -> None:
    """Saves the IDs that each query matches, each wall hides and each hold's query matches."""
    all_ids = {json.loads(line)["id"] for line in Path("export.jsonl").read_text().splitlines()}
    hidden_ids = {}
    for name in WALLS:
        export = run_command("export", f"--api-key={Path(f'{name}.key').read_text().strip()}")
        hidden_ids[name] = sorted(
            all_ids - {json.loads(line)["id"] for line in export.splitlines()}
        )
    answers = {
        "matching_ids": {query: search_ids("--query", query) for query in QUERIES},
        "hidden_ids": hidden_ids,
        "held_ids": {name: search_ids("--query", query) for name, query in HOLDS.items()},
    }
    Path("answers.json").write_text(json.dumps(answers, indent=2))


def store_documents(processes: Processes) -> None:
    set_option(Path("cluster/gateway-2/gateway.json"), "indexer", {"enabled": False})
    processes.append(subprocess.Popen([sys.argv[1], "gateway", "cluster/gateway-2"]))
    processes.append(start_gateway(is_indexing=True))
    import_documents(range(300), "imported")
    store_files()
    synchronize_drive()
    store_access_rules()
    run_command("compact")
    import_documents(range(10), "sealed")
    run_command("delete", "case-20", "case-21")
    time.sleep(SEAL_SECONDS)
    run_command("backup", "base.backup")
    processes[-1].terminate()
    processes[-1].wait()
    # Without an indexer, the remaining updates stay in the log.
    processes.append(start_gateway(is_indexing=False))
    import_documents(range(295, 305), "unsealed")
    run_command("delete", "case-0", "case-100")
    write_files({"late.txt": "Café Müller waives its lien."})
    members = {"memo.txt": "An easement memo.", "inner.mbox": OPEN_MAILBOX}
    write_archive("containers/unsealed.zip", members)
    run_command("add", "late.txt", "containers/unsealed.zip", "--keyword=client:c1")
    run_command("backup", "cluster.backup", "--since=base.backup")
    run_command("export", "export.jsonl")
    record_answers()
    Path("status.json").write_text(run_command("status", "--json"))
    print(run_command("hold", "list"), run_command("rule", "list"), run_command("status"))


if __name__ == "__main__":
    create_fixture(GATEWAY_PORT, store_documents, gateway_count=2)
