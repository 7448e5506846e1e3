"""Members whose IDs differ from their keys, or that a replacement takes for new ones."""

from email.message import EmailMessage

import pytest
from harness import check_behavior, known_bug, write_file
from test_replaced_members import add_archive, build_archive, build_mailbox


def test_edit_of_a_renumbered_and_deleted_member_is_not_stored(cluster, directory, walled_key):
    path = directory / "a.zip"
    add_archive(cluster, path, {"1.txt": "rebate", "2.txt": "lunch"})
    cluster.run_cli("label", f"{path}!/1.txt", "--add=client:acme")
    add_archive(cluster, path, {"1.txt": "lunch", "2.txt": "rebate"}, "--sync")
    cluster.run_cli("delete", *cluster.search_ids("rebate"))
    add_archive(cluster, path, {"1.txt": "lunch", "2.txt": "rebate prices"}, "--sync")
    visible_ids = cluster.search_ids("rebate", api_key=walled_key)
    check_behavior(not visible_ids, visible_ids)


def test_edited_and_deleted_message_stays_deleted_when_its_mailbox_grows(cluster):
    cluster.upload_file("a.mbox", build_mailbox("rebate prices", "lunch"))
    cluster.upload_file("a.mbox", build_mailbox("rebate", "lunch"))
    cluster.run_cli("delete", *cluster.search_ids("rebate"))
    cluster.upload_file("a.mbox", build_mailbox("rebate", "lunch", "tea"))
    assert cluster.search_ids("tea")
    revived_ids = cluster.search_ids("rebate")
    check_behavior(not revived_ids, revived_ids)


def test_grown_mailbox_does_not_return_a_removed_folder_label(cluster, directory):
    path = write_file(directory / "a.mbox", build_mailbox("rebate", "lunch"))
    cluster.run_cli("add", path)
    cluster.run_cli("label", *cluster.search_ids("rebate"), "--remove=folder:inbox")
    granted_key = cluster.create_api_key("granted", "--scope=read", "--require=folder:inbox")
    assert not cluster.search_ids("rebate", api_key=granted_key)
    cluster.run_cli("add", write_file(path, build_mailbox("rebate", "lunch", "tea")), "--sync")
    visible_ids = cluster.search_ids("rebate", api_key=granted_key)
    check_behavior(not visible_ids, visible_ids)


@pytest.mark.parametrize("is_expanded, name", [(True, "2.eml"), (False, "2.eml"), (False, "1.eml")])
def test_renamed_message_keeps_its_attachment_after_a_duplicate_is_deleted(
    cluster, directory, is_expanded, name
):
    message = EmailMessage()
    message["From"], message["To"], message["Subject"] = "a@a.example", "b@b.example", "Note"
    message.set_content("cover")
    message.add_attachment("rebate", filename="prices.txt")
    content = message.as_bytes()
    path, duplicate_path = directory / "first/a.zip", directory / "second/b.zip"
    options = ["--expand-attachments"] if is_expanded else []
    add_archive(cluster, path, {"1.eml": content, "a.txt": "lunch"}, *options)
    add_archive(cluster, duplicate_path, {"1.eml": content, "a.txt": "tea"}, "--expand-attachments")
    cluster.run_cli("delete", duplicate_path)
    assert len(cluster.search_ids("rebate")) == 1
    add_archive(cluster, path, {name: content, "a.txt": "lunch"}, "--sync", "--expand-attachments")
    assert cluster.search_ids("cover")
    check_behavior(cluster.search_ids("rebate"), "the attachment is deleted")
    response = cluster.send_request("GET", "/v1/documents/-/content", params={"id": str(path)})
    assert response.status_code == 200


@pytest.mark.parametrize("name", ["march/a.mbox", "april/a.mbox"])
def test_refiled_message_keeps_a_folder_label_that_a_user_gave(cluster, name):
    def upload_mailbox(name, folder):
        mailbox = build_mailbox("rebate", "lunch", folder=folder)
        cluster.upload_file("a.zip", build_archive({name: mailbox}))

    upload_mailbox("march/a.mbox", "Inbox")
    cluster.run_cli("label", *cluster.search_ids("rebate"), "--add=folder:exhibits")
    for folder in ["Archive", "Trash"]:
        upload_mailbox(name, folder)
        labels = cluster.get_labels(*cluster.search_ids("rebate"))
        assert sorted(labels) == sorted(["folder:exhibits", f"folder:{folder.lower()}"])


@pytest.mark.parametrize(
    "option, second_host, is_exported_again",
    [
        ("--sync", "bob", False),
        ("--replace", "bob", False),
        ("--sync", "alice", False),
        ("--sync", "bob", True),
    ],
)
def test_renamed_directory_keeps_the_deletion_of_one_delivery(
    cluster, directory, option, second_host, is_exported_again
):
    def add_mailboxes(name, domain, *options):
        entries = {
            f"{name}/alice.mbox": build_mailbox("rebate", "lunch", host=f"alice.{domain}"),
            f"{name}/bob.mbox": build_mailbox("rebate", name, host=f"{second_host}.{domain}"),
        }
        add_archive(cluster, directory / "a.zip", entries, *options)

    add_mailboxes("march", "example")
    alice_id, _ = sorted(cluster.search_ids("rebate"))
    assert "alice.mbox" in alice_id
    cluster.run_cli("delete", alice_id)
    add_mailboxes("april", "b.example" if is_exported_again else "example", option)
    assert cluster.search_ids("april")
    member_ids = cluster.search_ids("rebate")
    check_behavior(["bob.mbox" in member_id for member_id in member_ids] == [True], member_ids)


@known_bug("renamed-mailboxes-swap-deliveries")
def test_renamed_mailboxes_keep_the_deletion_of_one_of_two_equal_messages(cluster, directory):
    def add_mailboxes(year):
        entries = {
            f"alice-{year}.mbox": build_mailbox("rebate", "lunch"),
            f"bob-{year}.mbox": build_mailbox("rebate", "tea"),
        }
        add_archive(cluster, directory / "a.zip", entries, "--sync")

    add_mailboxes(2031)
    cluster.run_cli("delete", min(cluster.search_ids("rebate")))
    add_mailboxes(2032)
    (member_id,) = cluster.search_ids("rebate")
    check_behavior("bob-" in member_id, member_id)


@pytest.mark.parametrize("option", ["--sync", "--replace"])
@pytest.mark.parametrize("is_expanded", [True, False])
def test_deleted_attachment_stays_deleted_in_a_further_copy_of_its_message(
    cluster, directory, option, is_expanded
):
    message = (
        b"From a Tue Mar  4 10:00:00 2031\nFrom: c@a.example\nTo: b@b.example\n"
        b"Message-ID: <cover@a.example>\nDate: 4 Mar 2031 11:00 +0000\nSubject: Terms\n"
        b"Content-Type: multipart/mixed; boundary=b\n\n--b\n\ncover\n--b\n"
        b"Content-Disposition: attachment; filename=terms.txt\n\nrebate\n--b--\n\n"
    )

    def add_mailbox(copy_count, words, expands_attachments=True):
        path = write_file(directory / "a.mbox", message * copy_count + build_mailbox(*words))
        cluster.run_cli("add", path, option, *["--expand-attachments"] * expands_attachments)

    add_mailbox(1, ["lunch"], is_expanded)
    add_mailbox(1, ["lunch", "tea"])
    (attachment_id,) = cluster.search_ids("rebate")
    assert attachment_id.endswith("terms.txt")
    cluster.run_cli("delete", attachment_id)
    add_mailbox(2, ["lunch", "tea"])
    add_mailbox(2, ["lunch", "tea", "golf"])
    assert cluster.search_ids("golf") and len(cluster.search_ids("cover")) == 2
    revived_ids = cluster.search_ids("rebate")
    check_behavior(not revived_ids, revived_ids)
