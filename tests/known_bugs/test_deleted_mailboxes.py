"""Mailboxes on a synchronized drive."""

from harness import check_behavior, write_file

HEAD = "From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\nTo: b@a.example\nSubject: Note\n\n"


def test_grown_copy_of_a_deleted_mailbox_does_not_revive_its_messages(cluster, directory):
    drive = directory / "drive"
    mailbox = write_file(drive / "inbox.mbox", f"{HEAD}erased\n\n")
    cluster.run_cli("add", drive, "--sync")
    cluster.run_cli("delete", mailbox)
    write_file(drive / "copy.mbox", f"{HEAD}erased\n\n{HEAD}added\n")
    cluster.try_cli("add", drive, "--sync")
    revived_ids = cluster.search_ids("erased")
    check_behavior(not revived_ids, revived_ids)
