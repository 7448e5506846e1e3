"""Inherited labels, printed commands and the first commands after an upgrade, on shared drives."""

import json
import os
import re
import shlex
import time

import pytest
from harness import check_behavior, unpack_fixture, write_file


def create_file(path, content):
    """Give `path` its own birth time, whose clock advances only every few milliseconds."""
    time.sleep(0.025)
    return write_file(path, content)


def build_mailbox(*words):
    return "".join(
        "From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\nTo: b@a.example\n"
        f"Subject: {word}\nMessage-ID: <{word}@a.example>\n\n{word}\n\n"
        for word in words
    )


def start_upgraded_cluster(start_cluster, directory):
    """Return a cluster with the data of d5e956bc, and its name for `directory / "drive"`."""
    unpack_fixture("d5e956bc", directory)
    # The fixture's own cluster has fixed ports, which parallel tests cannot share.
    options = ["--master-key", directory / "cluster/master.key"]
    cluster = start_cluster(1, name="restored", options=options)
    cluster.run_cli("restore", directory / "base.backup", directory / "cluster.backup")
    source = json.loads(cluster.run_cli("get", "--json", "drive/notice.txt"))["source"]
    return cluster, source.removesuffix("notice.txt")


def test_public_message_inherits_no_label_of_a_walled_copy(cluster, directory, walled_key):
    drive = directory / "drive"
    create_file(drive / "first/inbox.mbox", build_mailbox("circular", "agenda"))
    cluster.run_cli("add", drive, "--sync")
    walled = create_file(drive / "acme/inbox.mbox", build_mailbox("circular", "offer"))
    cluster.run_cli("add", walled.parent, "--keyword=client:acme")
    create_file(drive / "second/inbox.mbox", build_mailbox("circular", "menu"))
    cluster.run_cli("add", drive, "--sync")
    assert len(cluster.search_ids("circular")) == 3
    assert len(cluster.search_ids("agenda OR offer OR menu", api_key=walled_key)) == 2
    visible_ids = cluster.search_ids("circular", api_key=walled_key)
    check_behavior(len(visible_ids) == 2, visible_ids)
    # Once no public copy is stored, the next one inherits, as does a message that never had one.
    for name in ["first", "second"]:
        (drive / name / "inbox.mbox").unlink()
        create_file(drive / name / "note.txt", name)
    cluster.run_cli("add", drive, "--sync", "--delete", "--expected-count=2")
    create_file(drive / "third/copy.mbox", build_mailbox("circular", "offer", "lunch"))
    cluster.run_cli("add", drive, "--sync")
    assert len(cluster.search_ids("circular OR offer OR lunch", api_key=walled_key)) == 1


@pytest.mark.parametrize("is_link", [False, True])
def test_unreadable_name_does_not_block_deletions(cluster, directory, is_link):
    drive = directory / "drive"
    create_file(drive / "kept.txt", "lease")
    vanished = create_file(drive / "vanished.txt", "expired record")
    cluster.run_cli("add", drive, "--sync")
    vanished.unlink()
    if is_link:
        # The target may be a share that is not mounted, so a link needs a decision.
        (drive / ".#lock").symlink_to("missing")
        cluster.try_cli("add", drive / ".#lock", "--skip")
    else:
        create_file(drive / os.fsdecode(b"r\xe9sum\xe9.txt"), "unrelated text")
    result = cluster.try_cli("add", drive, "--sync", "--delete")
    assert cluster.get_labels(drive / "kept.txt") == []
    check_behavior(cluster.get_labels(vanished) is None, result.stderr)


def test_first_add_after_an_upgrade_keeps_the_prefix_of_ids(start_cluster, directory):
    cluster, drive_name = start_upgraded_cluster(start_cluster, directory)
    subdirectory = directory / "drive/hr"
    # The fixture is not at its original path, from which `add` would derive these names.
    cluster.run_cli("drive", "attach", f"{drive_name}hr/", ".", cwd=subdirectory)
    cluster.run_cli("add", ".", "--keyword=team:hr", cwd=subdirectory)
    cluster.run_cli("drive", "attach", drive_name, "drive", cwd=directory)
    create_file(subdirectory / "new.txt", "sabbatical")
    cluster.run_cli("add", "drive", "--sync", cwd=directory)
    assert cluster.search_ids("vacation policy") == {"drive/hr/policy.txt"}
    (document_id,) = cluster.search_ids("sabbatical")
    check_behavior(document_id == "drive/hr/new.txt", document_id)


@pytest.mark.parametrize("name", ["deleted.txt", "renamed.txt"])
def test_deleted_file_that_is_edited_and_moved_during_an_upgrade_stays_deleted(
    start_cluster, directory, name
):
    cluster, drive_name = start_upgraded_cluster(start_cluster, directory)
    cluster.run_cli("drive", "attach", drive_name, "drive", cwd=directory)
    path = directory / "drive/clients/Acme/lease/deleted.txt"
    # The fixture's other deleted.txt has a walled label, which would refuse this name.
    cluster.run_cli("wall", "remove", "client")
    write_file(path.rename(directory / "drive/hr" / name), "expunged draft, edited")
    create_file(directory / "drive/hr/new.txt", "sabbatical")
    result = cluster.try_cli("add", "drive", "--sync", cwd=directory)
    assert cluster.search_ids("sabbatical") == {"drive/hr/new.txt"}, result.stderr
    revived_ids = cluster.search_ids("expunged")
    check_behavior(not revived_ids, revived_ids)
    assert f"`sealdex add drive/hr/{name}` to store it" in result.stderr
    cluster.try_cli("add", "drive", "--sync", cwd=directory)
    assert not cluster.search_ids("expunged")


@pytest.mark.parametrize("name", ["drive/hr/older.txt", "archive/older.txt"])
def test_file_that_predates_an_upgrade_is_stored_unless_a_deleted_one_may_be_it(
    start_cluster, directory, name
):
    path = create_file(directory / "older.txt", "sabbatical")
    cluster, drive_name = start_upgraded_cluster(start_cluster, directory)
    cluster.run_cli("drive", "attach", drive_name, "drive", cwd=directory)
    (directory / name).parent.mkdir(exist_ok=True)
    path.rename(directory / name)
    # No deleted file has left `drive`, and the earlier release never added `archive`.
    result = cluster.try_cli("add", name.partition("/")[0], "--sync", cwd=directory)
    assert cluster.search_ids("sabbatical") == {name}, result.stderr


@pytest.mark.usefixtures("walled_key")
@pytest.mark.parametrize("has_backup_file", [False, True])
def test_printed_command_keeps_the_labels_of_an_edited_file(cluster, directory, has_backup_file):
    drive = directory / "drive"
    for name in ["other.txt", "deal/agenda.txt", "deal/notes.txt", "deal/terms.txt"]:
        path = create_file(drive / name, f"text of {name}")
    cluster.run_cli("add", drive, "--sync")
    cluster.run_cli("label", path, "--add=client:acme", "--add=status:final")
    if has_backup_file:
        path.rename(path.with_suffix(".bak"))
        create_file(path, "signed")
        path = path.parent.rename(drive / "closed") / path.name
    else:
        path = write_file(path.rename(path.with_name("final.txt")), "signed")
    result = cluster.try_cli("add", drive, "--sync", "--delete")
    for command in re.findall(r"`sealdex (add [^`]*)`", result.stderr)[:1]:
        cluster.try_cli(*shlex.split(command))
    cluster.try_cli("add", drive, "--sync", "--delete")
    labels = cluster.get_labels(path)
    assert labels and "client:acme" in labels, result.stderr
    check_behavior("status:final" in labels, labels)


def test_file_with_an_invalid_name_keeps_the_document_that_it_may_continue(cluster, directory):
    drive = directory / "drive"
    create_file(drive / "kept.txt", "lease")
    path = create_file(drive / "resume.txt", "career")
    cluster.run_cli("add", drive, "--sync")
    # A copy has another birth time, so only its bytes identify it.
    create_file(drive / os.fsdecode(b"r\xe9sum\xe9.txt"), "career")
    path.unlink()
    result = cluster.try_cli("add", drive, "--sync", "--delete")
    assert "it may be a file that failed" in result.stderr
    assert cluster.get_labels(path) == []


def test_skipped_pipe_no_longer_fails(cluster, directory):
    drive = create_file(directory / "drive/kept.txt", "lease").parent
    os.mkfifo(drive / "pipe")
    (command,) = re.findall(r"`sealdex (add [^`]*--skip)`", cluster.try_cli("add", drive).stderr)
    cluster.run_cli(*shlex.split(command))
    for _ in range(2):
        cluster.run_cli("add", drive, "--sync", "--delete")


@pytest.mark.parametrize("is_synchronized", [False, True])
def test_new_file_may_have_the_name_of_a_released_deletion_that_is_accounted_for(
    start_cluster, directory, is_synchronized
):
    cluster, drive_name = start_upgraded_cluster(start_cluster, directory)
    cluster.run_cli("drive", "attach", drive_name, "drive", cwd=directory)
    cluster.run_cli("wall", "remove", "client")
    if is_synchronized:
        (directory / "drive/clients/Acme/lease/deleted.txt").unlink()
        cluster.try_cli("add", "drive", "--sync", cwd=directory)
    create_file(directory / "drive/hr/deleted.txt", "sabbatical")
    result = cluster.try_cli("add", "drive", "--sync", cwd=directory)
    assert cluster.search_ids("sabbatical") == {"drive/hr/deleted.txt"}, result.stderr
