"""Messages whose attachments are documents."""

import json
import zipfile
from email.message import EmailMessage
from pathlib import Path

import pytest
from harness import check_behavior, known_bug, write_file

SEPARATOR = b"From a Tue Mar  4 10:00:00 2031\n"


def build_message(sender, body, attachments=(), headers=()):
    message = EmailMessage()
    for name, value in [*headers, ("From", sender), ("To", "bob@b.example"), ("Subject", body)]:
        message[name] = value
    message.set_content(body)
    for name, content in attachments:
        message.add_attachment(content, filename=name)
    return message


def add_mailbox(cluster, path, messages, *options):
    content = b"".join(SEPARATOR + message.as_bytes() + b"\n" for message in messages)
    cluster.run_cli("add", write_file(path, content), *options)


def test_wall_on_an_attached_message_hides_its_attachments(cluster, directory):
    advice = build_message("counsel@law.example", "falcon", [("prices.txt", "rebate")])
    attachments = [("fwd.eml", advice), ("fwd.eml.txt", "agenda")]
    cover = build_message("ann@a.example", "cover", attachments)
    add_mailbox(cluster, directory / "a.mbox", [cover], "--expand-attachments")
    expected_ids = cluster.search_ids("name:fwd.eml.txt OR (cover NOT name:fwd)")
    assert len(expected_ids) == 2
    assert len(cluster.search_ids("from:ann@a.example")) == 4
    for index, denied in enumerate(["from:counsel@law.example", "subject:falcon"]):
        api_key = cluster.create_api_key(f"walled{index}", "--scope=read", "--deny", denied)
        visible_ids = cluster.search_ids("*", api_key=api_key)
        check_behavior(visible_ids == expected_ids, visible_ids)


def test_header_of_a_sender_assigns_no_folder(cluster, directory):
    headers = [("X-Gmail-Labels", "Public"), ("Received", "from a.example by b.example")]
    exported = build_message("ann@a.example", "exported", headers=headers)
    forged = build_message("eve@e.example", "forged", headers=headers[::-1])
    add_mailbox(cluster, directory / "a.mbox", [exported, forged])
    public_ids = cluster.search_ids("folder:public")
    check_behavior(public_ids == cluster.search_ids("exported"), public_ids)


@pytest.mark.parametrize("is_repair", [False, True])
def test_damage_or_repair_of_a_walled_item_neither_deletes_nor_shows_it(
    cluster, directory, walled_key, is_repair
):
    # One day has "cover", with the attachments "rebate" and "prices", and "lunch".
    intact = (Path(__file__).parent / "inputs/two-messages.pst").read_bytes()
    damaged = intact.replace(b"rebate", bytes(6))
    first, second = (damaged, intact) if is_repair else (intact, damaged)
    path = write_file(directory / "a.pst", first)
    cluster.run_cli("add", path, "--expand-attachments")
    cluster.run_cli("label", "--query=cover", "--include-family", "--add=client:acme")
    for _ in range(2):
        cluster.run_cli("add", write_file(path, second), "--replace")
        check_behavior(len(cluster.search_ids("rebate")) == 1, "the attachment is deleted")
        visible_ids = cluster.search_ids("*", api_key=walled_key)
        check_behavior(visible_ids == cluster.search_ids("lunch"), visible_ids)


def protect_attachment(cluster, directory, is_deleted):
    """Return a message whose attachment with the word "rebate" is stored, and walled or deleted."""
    message = build_message("ann@a.example", "cover", [("prices.txt", "rebate")])
    add_mailbox(cluster, directory / "mail/a.mbox", [message], "--expand-attachments")
    (attachment_id,) = cluster.search_ids("rebate")
    if is_deleted:
        cluster.run_cli("delete", attachment_id)
    else:
        cluster.run_cli("label", "--query=rebate", "--add=client:acme")
    return message


@pytest.mark.parametrize("is_deleted", [False, True])
def test_unexpanded_copy_does_not_show_a_walled_or_deleted_attachment(
    cluster, directory, walled_key, is_deleted
):
    message = protect_attachment(cluster, directory, is_deleted)
    assert not cluster.search_ids("rebate", api_key=walled_key)
    lunch = build_message("ann@a.example", "lunch")
    add_mailbox(cluster, directory / "mail/b.mbox", [message, lunch], "--sync")
    assert cluster.search_ids("lunch")
    visible_ids = cluster.search_ids("rebate", api_key=walled_key)
    check_behavior(not visible_ids, visible_ids)

    assert len(cluster.search_ids("has:warning")) == int(is_deleted)
    copy_path = write_file(directory / "mail/c.mbox", (directory / "mail/b.mbox").read_bytes())
    cluster.run_cli("add", copy_path, "--sync", "--expand-attachments")
    assert len(cluster.search_ids("cover name:c.mbox NOT name:prices")) == 1
    assert not cluster.search_ids("rebate", api_key=walled_key)


def test_hold_gets_a_refused_message_and_does_not_keep_its_warning(cluster, directory):
    message = protect_attachment(cluster, directory, is_deleted=True)
    messages = [message, build_message("a@b", "lunch")]
    add_mailbox(cluster, directory / "held/b.mbox", messages, "--sync", "--keyword=matter:2")
    assert len(cluster.search_ids("has:warning")) == 1
    cluster.run_cli("hold", "create", "matter", "matter:2")
    add_mailbox(
        cluster, directory / "held/b.mbox", [*messages, build_message("a@b", "tea")], "--sync"
    )
    assert len(cluster.search_ids("matter:2 rebate")) == 1
    assert not cluster.search_ids("has:warning")


def test_walled_attachment_restricts_another_message_but_grants_nothing(
    cluster, directory, walled_key
):
    message = protect_attachment(cluster, directory, is_deleted=False)
    forward = build_message("eve@e.example", "secret", [("fwd.eml", message)])
    for name in ["b.mbox", "c.mbox"]:
        add_mailbox(cluster, directory / "mail" / name, [forward, build_message("a@b", "lunch")])
    with zipfile.ZipFile(directory / "mail/d.zip", "w") as archive:
        archive.writestr("forward.eml", forward.as_bytes())
    cluster.run_cli("add", directory / "mail/d.zip")
    assert len(cluster.search_ids("secret")) == 3
    granted_key = cluster.create_api_key("granted", "--scope=read", "--require=client:acme")
    for api_key in [walled_key, granted_key]:
        visible_ids = cluster.search_ids("secret", api_key=api_key)
        check_behavior(not visible_ids, visible_ids)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_message_file_with_a_walled_or_deleted_attachment_is_refused(
    cluster, directory, walled_key, is_deleted
):
    message = protect_attachment(cluster, directory, is_deleted)
    path = write_file(directory / "other/copy.eml", message.as_bytes())
    result = cluster.try_cli("add", path, "--sync")
    check_behavior(result.returncode and "--expand-attachments" in result.stderr, result)
    cluster.run_cli("add", path, "--sync", "--expand-attachments")
    assert len(cluster.search_ids("cover NOT name:prices")) == 2
    assert not cluster.search_ids("rebate", api_key=walled_key)


@pytest.mark.parametrize("options", [[], ["--expand-attachments"]])
@pytest.mark.parametrize("is_repair", [False, True])
def test_damaged_version_of_a_deleted_item_stays_deleted(cluster, directory, is_repair, options):
    intact = (Path(__file__).parent / "inputs/two-messages.pst").read_bytes()
    damaged = intact.replace(b"rebate", bytes(6))
    first, second = (damaged, intact) if is_repair else (intact, damaged)
    path = write_file(directory / "a.pst", first)
    cluster.run_cli("add", path, *options)
    cluster.run_cli("delete", *cluster.search_ids("* -lunch"))
    cluster.run_cli("add", path, "--replace")
    assert not cluster.search_ids("cover")
    for _ in range(2):
        cluster.run_cli("add", write_file(path, second), "--replace")
        returned_ids = cluster.search_ids("cover OR prices")
        check_behavior(not returned_ids, returned_ids)
        (refusal_id,) = cluster.search_ids("has:warning")
        assert "under another ID" in cluster.run_cli("get", "--json", refusal_id)
        assert len(cluster.search_ids("lunch")) == 1
    cluster.run_cli("add", write_file(path, first), "--replace")
    assert cluster.search_ids("*") == cluster.search_ids("lunch")


def test_header_of_a_message_without_received_grants_no_access(cluster, directory):
    forged = build_message("eve@e.example", "forged", headers=[("X-Gmail-Labels", "Public")])
    add_mailbox(cluster, directory / "a.mbox", [forged, build_message("ann@a.example", "lunch")])
    (forged_id,) = cluster.search_ids("forged")
    granted_key = cluster.create_api_key("granted", "--scope=read", "--require=folder:public")
    public_ids = cluster.search_ids("*", api_key=granted_key)
    check_behavior(not public_ids, public_ids)

    assert cluster.search_ids("folder:public") == {forged_id}
    assert cluster.search_ids("* -folder:public") == cluster.search_ids("lunch")
    walled_key = cluster.create_api_key("walled", "--scope=read", "--deny=folder:public")
    assert cluster.search_ids("*", api_key=walled_key) == cluster.search_ids("lunch")
    cluster.run_cli("hold", "create", "drafts", "folder:public")
    assert "is on the hold" in cluster.try_cli("delete", forged_id).stderr
    headers = [("X-Gmail-Labels", "Public"), ("Received", "by b.example")]
    exported = build_message("ann@a.example", "exported", headers=headers)
    quoted = build_message("eve@e.example", "quoted", headers=[("X-Gmail-Labels", 'Pub""lic')])
    add_mailbox(cluster, directory / "b.mbox", [forged, exported, quoted])
    assert len(cluster.search_ids("folder:public")) == 4
    assert cluster.search_ids("*", api_key=granted_key) == cluster.search_ids("exported")
    assert (
        cluster.get_status_code(
            "GET", "/v1/documents/-", api_key=granted_key, params={"id": forged_id}
        )
        == 404
    )


def test_duplicates_keep_one_family_if_one_id_starts_with_the_other(cluster, directory):
    message = build_message("ann@a.example", "cover", [("prices.txt", "rebate")]).as_bytes()
    # A space sorts before the separator of an attachment's ID.
    with zipfile.ZipFile(directory / "a.zip", "w") as archive:
        for name in ["a.eml", "a.eml (1).eml"]:
            archive.writestr(name, message)
    cluster.run_cli("add", directory / "a.zip", "--expand-attachments")
    assert len(cluster.search_ids("*")) == 4
    message_id, attachment_id = sorted(cluster.search_ids({"query": "*", "deduplicate": True}))
    check_behavior(attachment_id == f"{message_id}!/prices.txt", (message_id, attachment_id))


@known_bug("rewritten-message-is-not-a-duplicate")
def test_message_with_another_boundary_is_a_copy(cluster, directory):
    for boundary in ["one", "two"]:
        headers = [("Message-ID", "<1@a.example>")]
        message = build_message("ann@a.example", "cover", [("a.txt", "rebate")], headers)
        message.set_boundary(boundary)
        add_mailbox(cluster, directory / f"{boundary}.mbox", [message])
    ids = cluster.search_ids({"query": "rebate", "deduplicate": True})
    check_behavior(len(ids) == 1, ids)


@known_bug("attached-message-has-outer-date")
def test_attached_message_keeps_its_own_date(cluster, directory):
    advice = build_message("eve@e.example", "falcon", headers=[("Date", "1 Mar 2030 10:00 +0000")])
    headers = [("Date", "4 Mar 2031 10:00 +0000")]
    cover = build_message("ann@a.example", "cover", [("fwd.eml", advice)], headers)
    add_mailbox(cluster, directory / "a.mbox", [cover], "--expand-attachments")
    (advice_id,) = cluster.search_ids("falcon")
    date = json.loads(cluster.run_cli("get", "--json", advice_id))["date"]
    check_behavior(date.startswith("2030-03-01"), date)
