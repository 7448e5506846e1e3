"""Mailboxes on a synchronized drive."""

import pytest
from harness import check_behavior, write_file

HEAD = "From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\nTo: b@a.example\nSubject: Note\n\n"


@pytest.mark.known_bug("member-changes-stay-in-one-container")
def test_copy_of_a_mailbox_does_not_revive_a_deleted_message(cluster, directory):
    drive, mailbox = directory / "drive", f"{HEAD}erased\n\n{HEAD}kept\n"
    write_file(drive / "inbox.mbox", mailbox)
    cluster.run_cli("add", drive, "--sync")
    (member_id,) = cluster.search_ids("erased")
    cluster.run_cli("delete", member_id)
    write_file(drive / "copy.mbox", mailbox)
    cluster.try_cli("add", drive, "--sync")
    revived_ids = cluster.search_ids("erased")
    check_behavior(not revived_ids, revived_ids)
