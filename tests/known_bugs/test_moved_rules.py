"""Labels that `add --sync` gives, or does not require, after a directory or a file has changed."""

import shutil

import pytest
from harness import check_behavior, write_file


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def synchronize_new_drive(cluster, drive):
    write_file(drive / "forms/letter.txt", "letter")
    write_file(drive / "forms/invoice.txt", "invoice")
    cluster.run_cli("add", drive, "--public", "--sync")
    return drive


@pytest.fixture
def drive(cluster, directory):
    """Its empty directory `intake/acme` has a rule with a walled label."""
    drive = synchronize_new_drive(cluster, directory / "drive")
    (drive / "intake/acme").mkdir(parents=True)
    cluster.run_cli("add", drive / "intake/acme", "--keyword=client:acme")
    cluster.run_cli("wall", "set", "conflict", "--deny=client:acme", "--person=associate")
    return drive


def format_mailbox(*numbers):
    return "".join(
        f"From ann@example.com Mon Jan  4 10:00:00 2021\nFrom: ann@example.com\n"
        f"Message-ID: <{number}@example.com>\nDate: Mon, 4 Jan 2021 10:0{number}:00 +0000\n\n"
        f"message{number}\n\n"
        for number in numbers
    )


def test_merged_directory_gives_no_label_to_the_files_of_its_target(cluster, directory):
    drive = directory / "drive"
    write_file(drive / "intake/questionnaire.txt", "questionnaire")
    write_file(drive / "partners/salaries.txt", "salaries")
    cluster.run_cli("add", drive / "intake", "--keyword=team:intake")
    synchronize_new_drive(cluster, drive)
    shutil.copytree(drive / "intake", drive / "partners", dirs_exist_ok=True)
    shutil.rmtree(drive / "intake")
    cluster.try_cli("add", drive, "--sync")
    assert cluster.search_ids("salaries")
    check_behavior(not cluster.search_ids("salaries team:intake"), "the file has the label")


def test_file_that_failed_for_a_vanished_rule_fails_again(cluster, drive):
    (drive / "intake/acme").rename(drive / "acme")
    (drive / "forms/letter.txt").rename(drive / "acme/letter.txt")
    write_file(drive / "acme/strategy.txt", "strategy")
    for _ in range(2):
        cluster.try_cli("add", drive, "--sync")
    check_behavior(not cluster.search_ids("strategy -client:acme"), "the file lacks the label")


def test_vanished_rule_is_required_under_an_outer_rule(cluster, drive):
    write_file(drive / "active/readme.txt", "readme")
    cluster.run_cli("add", drive / "active", "--keyword=status:active")
    (drive / "intake/acme").rename(drive / "active/acme")
    write_file(drive / "active/acme/strategy.txt", "strategy")
    cluster.try_cli("add", drive, "--sync")
    check_behavior(not cluster.search_ids("strategy -client:acme"), "the file lacks the label")


@pytest.mark.parametrize("is_emptied", [False, True])
def test_directory_whose_documents_were_deleted_blocks_no_later_directory(
    cluster, drive, is_emptied
):
    path = write_file(drive / "intake/acme/strategy.txt", "strategy")
    cluster.run_cli("add", drive, "--sync")
    if is_emptied:
        path.unlink()
        cluster.run_cli("add", drive, "--sync", "--delete", "--expected-count=1")
    else:
        cluster.run_cli("delete", path)
    shutil.rmtree(path.parent)
    cluster.run_cli("add", drive, "--sync", "--delete")
    write_file(drive / "events/picnic.txt", "picnic")
    result = cluster.try_cli("add", drive, "--sync", "--delete")
    check_behavior(cluster.search_ids("picnic"), result.stdout + result.stderr)


def test_mailbox_with_the_message_of_an_emptied_one_gets_none_of_its_labels(cluster, directory):
    drive = directory / "drive"
    path = write_file(drive / "ann/inbox.mbox", format_mailbox(1))
    synchronize_new_drive(cluster, drive)
    cluster.run_cli("label", path, "--add=custodian:ann")
    write_file(path, format_mailbox(2))
    write_file(drive / "bob/inbox.mbox", format_mailbox(1, 7, 8))
    cluster.try_cli("add", drive, "--sync")
    check_behavior(not cluster.search_ids("message7 custodian:ann"), "the message has the label")


def test_file_that_is_edited_to_the_former_text_of_another_gets_no_label(cluster, directory):
    drive = directory / "drive"
    acme_path = write_file(drive / "acme.txt", "call the court")
    beta_path = write_file(drive / "beta.txt", "no open tasks")
    synchronize_new_drive(cluster, drive)
    cluster.run_cli("label", beta_path, "--add=client:beta")
    write_file(acme_path, "no open tasks")
    write_file(beta_path, "send the draft")
    cluster.try_cli("add", drive, "--sync")
    write_file(acme_path, "strategy")
    cluster.try_cli("add", drive, "--sync")
    check_behavior(not cluster.search_ids("strategy client:beta"), "the file has the label")


def test_deleted_file_does_not_end_the_requirement_of_a_vanished_rule(cluster, drive):
    cluster.run_cli("delete", drive / "forms/letter.txt")
    (drive / "intake/acme").rename(drive / "acme")
    (drive / "forms/letter.txt").rename(drive / "acme/letter.txt")
    write_file(drive / "acme/strategy.txt", "strategy")
    for _ in range(3):
        assert "sealdex rule remove" in cluster.try_cli("add", drive, "--sync").stderr
    write_file(drive / "events/picnic.txt", "picnic")
    write_file(drive / "acme/drafts/offer.txt", "offer")
    cluster.try_cli("add", drive, "--sync")
    assert cluster.search_ids("strategy|offer|picnic") == {str(drive / "events/picnic.txt")}
    cluster.run_cli("add", drive / "acme", "--sync", "--keyword=client:acme")
    cluster.run_cli("add", drive, "--sync")
    assert len(cluster.search_ids("strategy|offer client:acme")) == 2
