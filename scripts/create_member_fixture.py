"""Creates the fixture with expanded containers, families, packs and a synchronized drive, with the
binary of commit c8abd800: create_member_fixture.py BINARY OUTPUT.tar.xz"""

import json
import random
import subprocess
import sys
import time
from email.message import EmailMessage
from pathlib import Path

import create_container_fixture as containers
from create_fixture import (
    SEAL_SECONDS,
    Processes,
    create_fixture,
    import_documents,
    run_command,
    set_option,
    start_gateway,
)

GATEWAY_PORT = 9870
QUERIES = ["kind:container", "kind:family", "tag:privileged", "ledger", "soup", "indemnity"]


def format_family(subject: str, attachment_text: str) -> str:
    message = EmailMessage()
    message["From"], message["To"] = "ann@example.net", "bob@example.org"
    message["Subject"], message["Date"] = subject, "1 Jun 2004 10:00:00 +0000"
    message["Message-ID"] = f"<{subject.lower()}@example.net>"
    message.set_content(f"The {subject.lower()} is attached.")
    message.add_attachment(attachment_text, filename=f"{subject.lower()}.txt")
    return message.as_string()


def store_members() -> None:
    families = [format_family("Warranty", "An indemnity."), format_family("Invoice", "A sum.")]
    containers.write_files(
        {
            "families/expanded.mbox": containers.format_mailbox(*families),
            "families/single.eml": format_family("Guarantee", "A surety."),
            "pruned.mbox": containers.format_mailbox(
                containers.format_message("Kept", "The affidavit stays.", 2005),
                containers.format_message("Pruned", "The subpoena goes.", 2006),
            ),
            "packed.txt": random.Random(1).randbytes(20_000).hex(" ", 4) + " quitclaim",
        }
    )
    run_command("add", "families", "--keyword=kind:family", "--expand-attachments")
    run_command("add", "pruned.mbox", "packed.txt")
    run_command("label", *containers.search_ids("indemnity"), "--add=tag:privileged")
    run_command("delete", *containers.search_ids("subpoena"))


def store_documents(processes: Processes) -> None:
    set_option(Path("cluster/gateway-2/gateway.json"), "indexer", {"enabled": False})
    processes.append(subprocess.Popen([sys.argv[1], "gateway", "cluster/gateway-2"]))
    processes.append(start_gateway(is_indexing=True))
    import_documents(range(300), "imported")
    containers.store_files()
    containers.synchronize_drive()
    store_members()
    containers.WALLS["privileged"] = "tag:privileged"
    containers.HOLDS["mailbox"] = "rebate OR discount"
    del containers.HOLDS["nested-proximity"]
    containers.store_access_rules()
    run_command("saved-search", "save", "leases", "lease AND march")
    run_command("saved-search", "new", "leases")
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
    containers.write_files({"late.txt": "Café Müller waives its lien."})
    members = {"memo.txt": "An easement memo.", "inner.mbox": containers.OPEN_MAILBOX}
    containers.write_archive("containers/unsealed.zip", members)
    run_command("add", "late.txt", "containers/unsealed.zip", "--keyword=client:c1")
    run_command("backup", "cluster.backup", "--since=base.backup")
    run_command("export", "export.jsonl")
    containers.QUERIES.extend(QUERIES)
    containers.record_answers()
    status = run_command("status", "--json")
    Path("status.json").write_text(status)
    print(run_command("hold", "list"), run_command("rule", "list"), json.loads(status))


if __name__ == "__main__":
    create_fixture(GATEWAY_PORT, store_documents, gateway_count=2)
