"""Containers in a cluster whose upgrade is not finalized."""

from harness import check_behavior, unpack_fixture, write_file

HEAD = "From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\nTo: b@a.example\nSubject: Note\n\n"


def test_grown_mailbox_with_a_held_message_does_not_serve_a_deleted_one(start_cluster, directory):
    unpack_fixture("c8abd800", directory)
    cluster = start_cluster()
    assert cluster.request_json("GET", "/v1/upgrade")["cluster_version"] == 10
    content = f"{HEAD}zebra\n\n{HEAD}quokka\n\n"
    mailbox = write_file(directory / "grown/inbox.mbox", content)
    cluster.run_cli("add", mailbox.parent, "--sync", "--public")
    cluster.run_cli("delete", *cluster.search_ids("zebra"))
    cluster.run_cli("hold", "create", "quokka", "quokka")
    write_file(mailbox, f"{content}{HEAD}appended\n")
    cluster.try_cli("add", mailbox.parent, "--sync")
    assert not cluster.search_ids("zebra")
    response = cluster.send_request("GET", "/v1/documents/-/content", params={"id": str(mailbox)})
    check_behavior(b"zebra" not in response.content, response.status_code)
