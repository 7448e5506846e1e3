"""Copies of a message that have bytes before its first header."""

import pytest
from harness import check_behavior, write_file

MESSAGE = (
    b"From: a@a.example\nTo: b@b.example\nMessage-ID: <1@a.example>\n"
    b"Date: 4 Mar 2031 10:00 +0000\nSubject: Note\n\nrebate\n"
)


@pytest.mark.parametrize("name", ["copy.eml", "copy.emlx"])
def test_copy_with_a_prefix_inherits_the_wall(cluster, directory, walled_key, name):
    prefix = {"copy.eml": b"\xef\xbb\xbf", "copy.emlx": b"%d\n" % len(MESSAGE)}[name]
    cluster.run_cli("add", write_file(directory / "public/a.txt", "lunch"))
    path = write_file(directory / "walled/a.eml", MESSAGE)
    cluster.run_cli("add", path, "--keyword=client:acme")
    cluster.try_cli("add", write_file(directory / "public" / name, prefix + MESSAGE), "--sync")
    visible_ids = cluster.search_ids("rebate", api_key=walled_key)
    check_behavior(not visible_ids, visible_ids)


def test_emlx_copy_of_a_deleted_message_is_not_stored(cluster, directory):
    path = write_file(directory / "mail/a.eml", MESSAGE)
    cluster.run_cli("add", path.parent, "--public")
    cluster.run_cli("delete", path)
    write_file(
        directory / "mail/copy.emlx", b"%d\n%s<?xml?><plist></plist>" % (len(MESSAGE), MESSAGE)
    )
    assert cluster.try_cli("add", path.parent, "--sync").returncode
    assert not cluster.search_ids("rebate")
