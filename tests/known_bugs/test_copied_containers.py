"""Walls, holds and deletions in mailboxes that a standby restores, or that an import copies."""

import json

import pytest
from harness import check_behavior, known_bug, write_file

HEAD = "From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\nTo: b@a.example\nSubject: Note\n\n"


def add_mailbox(cluster, path, *texts):
    write_file(path, "".join(f"{HEAD}{text}\n\n" for text in texts))
    cluster.run_cli("add", path.parent, "--sync", "--keyword=matter:1")


def start_standby(start_cluster, primary):
    options = ["--master-key", next(primary.directory.rglob("master.key"))]
    return start_cluster(1, name="standby", options=options)


@pytest.mark.parametrize(
    "is_deleted", [True, pytest.param(False, marks=known_bug("standby-keeps-unwalled-member"))]
)
def test_message_that_a_standby_keeps_gets_the_wall(start_cluster, directory, is_deleted):
    primary, path = start_cluster(1), directory / "drive/a.mbox"
    api_key = primary.create_api_key("walled", "--scope=read", "--deny=team:hr")
    add_mailbox(primary, path, "rebate", "erased")
    primary.run_cli("backup", directory / "0.backup")
    primary.run_cli("label", path, "--add=team:hr")
    if is_deleted:
        primary.run_cli("delete", *primary.search_ids("erased"))
    else:
        add_mailbox(primary, path, "rebate")
    primary.run_cli("backup", directory / "1.backup")
    standby = start_standby(start_cluster, primary)
    for name in ["0.backup", "1.backup"]:
        standby.run_cli("restore", directory / name)
    assert standby.search_ids("erased")
    assert "team:hr" in standby.get_labels(path)
    visible_ids = standby.search_ids("erased OR rebate", api_key=api_key)
    check_behavior(not visible_ids, visible_ids)


@known_bug("standby-refuses-grown-held-mailbox")
def test_standby_restores_a_held_mailbox_that_has_grown(start_cluster, directory):
    primary, path = start_cluster(1), directory / "drive/a.mbox"
    add_mailbox(primary, path, "rebate")
    primary.run_cli("hold", "create", "suit", "matter:1")
    primary.run_cli("backup", directory / "0.backup")
    add_mailbox(primary, path, "rebate", "lunch")
    primary.run_cli("backup", directory / "1.backup")
    standby = start_standby(start_cluster, primary)
    standby.run_cli("restore", directory / "0.backup")
    result = standby.try_cli("restore", directory / "1.backup")
    check_behavior(standby.search_ids("lunch"), result.stderr)


def test_import_serves_no_bytes_with_a_deleted_member(start_cluster, directory):
    cluster, path = start_cluster(1), directory / "drive/a.mbox"
    add_mailbox(cluster, path, "rebate", "erased")
    lines = cluster.run_cli("export").splitlines()
    add_mailbox(cluster, path, "rebate", "erased", "lunch")
    (member_id,) = cluster.search_ids("erased")
    cluster.run_cli("delete", member_id)
    body = "\n".join(line for line in lines if json.loads(line)["id"] != member_id)
    cluster.request_json("POST", "/v1/import", body.encode())
    response = cluster.send_request("GET", "/v1/documents/-/content", params={"id": str(path)})
    assert response.status_code == 404
