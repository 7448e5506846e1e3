"""The labels and the deletions of members, after a replacement of their container or in a copy."""

import io
import zipfile

import pytest
from harness import check_behavior, write_file


def build_archive(entries):
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, content in entries.items():
            archive.writestr(name, content)
    return buffer.getvalue()


def build_mailbox(*words, folder="Inbox", host="b.example"):
    return "".join(
        f"From a Tue Mar  4 10:00:00 2031\nX-Gmail-Labels: {folder}\nReceived: by {host}\n"
        f"From: a@a.example\nTo: b@b.example\nMessage-ID: <{index}@a.example>\n"
        f"Date: 4 Mar 2031 10:0{index} +0000\nSubject: Note\n\n{word}\n\n"
        for index, word in enumerate(words)
    ).encode()


def add_archive(cluster, path, entries, *options):
    cluster.run_cli("add", write_file(path, build_archive(entries)), *options)


def test_grown_mailbox_keeps_a_folder_label_that_a_user_gave(cluster, directory):
    path = write_file(directory / "a.mbox", build_mailbox("rebate", "lunch"))
    cluster.run_cli("add", path)
    (member_id,) = cluster.search_ids("rebate")
    cluster.run_cli("label", member_id, "--add=folder:exhibits")
    cluster.run_cli("add", write_file(path, build_mailbox("rebate", "lunch", "tea")), "--sync")
    assert cluster.search_ids("tea")
    labels = cluster.get_labels(member_id)
    check_behavior("folder:exhibits" in labels, labels)


def test_renumbered_member_does_not_regain_a_removed_label(cluster, directory):
    path = directory / "a.zip"
    add_archive(cluster, path, {"1.txt": "rebate", "2.txt": "lunch"}, "--keyword=matter:1")
    cluster.run_cli("label", f"{path}!/1.txt", "--remove=matter:1")
    granted_key = cluster.create_api_key("granted", "--scope=read", "--require=matter:1")
    assert not cluster.search_ids("rebate", api_key=granted_key)
    add_archive(cluster, path, {"1.txt": "tea", "2.txt": "rebate", "3.txt": "lunch"}, "--sync")
    visible_ids = cluster.search_ids("rebate", api_key=granted_key)
    check_behavior(not visible_ids, visible_ids)


@pytest.mark.parametrize("name", ["march/a.mbox", "april/a.mbox"])
@pytest.mark.parametrize("host", ["b.example", "c.example"])
def test_deleted_message_stays_deleted_under_another_key(cluster, name, host):
    cluster.upload_file("a.zip", build_archive({"march/a.mbox": build_mailbox("rebate", "lunch")}))
    cluster.run_cli("delete", *cluster.search_ids("rebate"))
    cluster.upload_file("a.zip", build_archive({name: build_mailbox("rebate", "lunch", host=host)}))
    assert cluster.search_ids("lunch")
    revived_ids = cluster.search_ids("rebate")
    check_behavior(not revived_ids, revived_ids)


def test_message_of_a_renamed_mailbox_keeps_its_walled_folder(cluster):
    walled_key = cluster.create_api_key("walled", "--scope=read", "--deny=folder:legal")
    for name, folder in [("march/a.mbox", "Legal"), ("april/a.mbox", "Archive")]:
        mailbox = build_mailbox("rebate", "lunch", folder=folder)
        cluster.upload_file("a.zip", build_archive({name: mailbox}))
        assert cluster.search_ids("rebate")
        visible_ids = cluster.search_ids("rebate", api_key=walled_key)
        assert folder == "Archive" or not visible_ids
    check_behavior(not visible_ids, visible_ids)


def test_copy_of_an_edited_walled_member_is_restricted(cluster, directory, walled_key):
    path = directory / "first/a.zip"
    add_archive(cluster, path, {"a.txt": "rebate", "b.txt": "lunch"})
    cluster.run_cli("label", f"{path}!/a.txt", "--add=client:acme")
    entries = {"a.txt": "rebate prices", "old.txt": "rebate", "b.txt": "lunch"}
    add_archive(cluster, path, entries, "--sync")
    assert cluster.search_ids("prices") and not cluster.search_ids("rebate", api_key=walled_key)
    add_archive(cluster, directory / "second/b.zip", entries | {"c.txt": "tea"}, "--sync")
    cluster.run_cli("add", write_file(directory / "third/a.txt", "rebate prices"), "--sync")
    assert cluster.get_labels(directory / "third/a.txt") == ["unverified client:acme"]
    visible_ids = cluster.search_ids("rebate", api_key=walled_key)
    check_behavior(not visible_ids, visible_ids)


def test_removed_label_of_a_sole_member_does_not_return(cluster, directory, walled_key):
    path, entries = directory / "first/a.zip", {"a.txt": "rebate", "b.txt": "lunch"}
    add_archive(cluster, path, entries, "--keyword=client:acme")
    cluster.run_cli("add", path.parent, "--sync")
    path = path.rename(path.with_name("b.zip"))
    cluster.run_cli("add", path.parent, "--sync")
    cluster.run_cli("label", path, "--remove=client:acme")
    add_archive(cluster, path, {"b.txt": "lunch"}, "--sync")
    add_archive(cluster, directory / "second/a.zip", entries | {"c.txt": "tea"}, "--sync")
    assert cluster.search_ids("rebate", api_key=walled_key)


def test_copy_inherits_while_all_stored_equals_are_walled(cluster, directory, walled_key):
    paths = [directory / name / "a.zip" for name in ["first", "second", "third"]]
    add_archive(cluster, paths[0], {"a.txt": "rebate", "b.txt": "lunch"}, "--keyword=client:acme")
    add_archive(cluster, paths[1], {"a.txt": "rebate", "b.txt": "tea"})
    cluster.run_cli("label", f"{paths[1]}!/a.txt", "--remove=client:acme")
    add_archive(cluster, paths[1], {"b.txt": "tea"}, "--sync")
    assert not cluster.search_ids("rebate", api_key=walled_key)
    add_archive(cluster, paths[2], {"a.txt": "rebate", "b.txt": "coffee"}, "--sync")
    visible_ids = cluster.search_ids("rebate", api_key=walled_key)
    check_behavior(not visible_ids, visible_ids)
