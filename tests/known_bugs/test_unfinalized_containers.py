"""Containers in a cluster whose upgrade is not finalized."""

import base64
import json

from harness import unpack_fixture, write_file

HEAD = "From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\nTo: b@a.example\nSubject: Note\n\n"


def is_deleted_message_served(cluster, mailbox):
    response = cluster.send_request("GET", "/v1/documents/-/content", params={"id": str(mailbox)})
    lines = map(json.loads, cluster.run_cli("export").splitlines())
    (line,) = (line for line in lines if line["id"] == str(mailbox))
    return b"zebra" in response.content + base64.b64decode(line["file"]["content_base64"])


def test_grown_mailbox_with_a_held_message_does_not_serve_a_deleted_one(start_cluster, directory):
    unpack_fixture("c8abd800", directory)
    cluster = start_cluster(3, 2)
    assert cluster.request_json("GET", "/v1/upgrade")["cluster_version"] == 10
    content = f"{HEAD}zebra\n\n{HEAD}quokka\n\n"
    mailbox = write_file(directory / "grown/inbox.mbox", content)
    cluster.run_cli("add", mailbox.parent, "--sync", "--public")
    cluster.run_cli("delete", *cluster.search_ids("zebra"))
    cluster.run_cli("hold", "create", "quokka", "quokka")
    write_file(mailbox, f"{content}{HEAD}appended\n")
    cluster.try_cli("add", mailbox.parent, "--sync")
    assert not cluster.search_ids("zebra")
    assert not is_deleted_message_served(cluster, mailbox)

    cluster.run_cli("backup", directory / "before.backup")
    options = ["--master-key", next(cluster.directory.rglob("master.key"))]
    standby = start_cluster(1, name="standby", options=options)
    standby.run_cli("restore", directory / "before.backup")
    assert not is_deleted_message_served(standby, mailbox)

    cluster.run_cli("upgrade", "finalize")
    assert not is_deleted_message_served(cluster, mailbox)
    # The previous release reads formats 1 to 5, and would drop the mark of withheld bytes.
    cluster.run_cli("backup", directory / "after.backup")
    headers = [(directory / f"{name}.backup").read_bytes()[:9] for name in ["before", "after"]]
    assert headers == [b"SEALDEXB\5", b"SEALDEXB\6"]
