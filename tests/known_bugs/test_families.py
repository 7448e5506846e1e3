"""Messages whose attachments are documents."""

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


@known_bug("unexpanded-copy-reveals-attachment")
@pytest.mark.parametrize("is_deleted", [False, True])
def test_unexpanded_copy_does_not_show_a_walled_or_deleted_attachment(
    cluster, directory, walled_key, is_deleted
):
    message = build_message("ann@a.example", "cover", [("prices.txt", "rebate")])
    add_mailbox(cluster, directory / "mail/a.mbox", [message], "--expand-attachments")
    (attachment_id,) = cluster.search_ids("rebate")
    if is_deleted:
        cluster.run_cli("delete", attachment_id)
    else:
        cluster.run_cli("label", "--query=rebate", "--add=client:acme")
    assert not cluster.search_ids("rebate", api_key=walled_key)
    lunch = build_message("ann@a.example", "lunch")
    add_mailbox(cluster, directory / "mail/b.mbox", [message, lunch], "--sync")
    assert cluster.search_ids("lunch")
    visible_ids = cluster.search_ids("rebate", api_key=walled_key)
    check_behavior(not visible_ids, visible_ids)


@known_bug("damaged-pst-item-returns")
def test_damaged_version_of_a_deleted_item_stays_deleted(cluster, directory):
    intact = (Path(__file__).parent / "inputs/two-messages.pst").read_bytes()
    path = write_file(directory / "a.pst", intact)
    cluster.run_cli("add", path)
    (message_id,) = cluster.search_ids("cover")
    cluster.run_cli("delete", message_id)
    cluster.run_cli("add", path, "--replace")
    assert not cluster.search_ids("cover")
    cluster.run_cli("add", write_file(path, intact.replace(b"rebate", bytes(6))), "--replace")
    returned_ids = cluster.search_ids("cover")
    check_behavior(not returned_ids, returned_ids)


@known_bug("sender-assigns-folder-label")
def test_header_of_a_message_without_received_assigns_no_folder(cluster, directory):
    forged = build_message("eve@e.example", "forged", headers=[("X-Gmail-Labels", "Public")])
    add_mailbox(cluster, directory / "a.mbox", [forged, build_message("ann@a.example", "lunch")])
    assert len(cluster.search_ids("forged")) == 1
    public_ids = cluster.search_ids("folder:public")
    check_behavior(not public_ids, public_ids)
