"""Walls, holds and deletions in mailboxes that a standby restores, or that an import copies."""

import json

import pytest
from harness import check_behavior, known_bug, write_file
from test_replaced_members import add_archive

HEAD = "From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\nTo: b@a.example\nSubject: Note\n\n"


def add_mailbox(cluster, path, *texts):
    write_file(path, "".join(f"{HEAD}{text}\n\n" for text in texts))
    cluster.run_cli("add", path.parent, "--sync", "--keyword=matter:1")


def start_standby(start_cluster, primary):
    options = ["--master-key", next(primary.directory.rglob("master.key"))]
    return start_cluster(1, name="standby", options=options)


@pytest.mark.parametrize("is_deleted", [True, False])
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


def test_standby_walls_only_the_messages_that_the_backup_lacks(start_cluster, directory):
    primary, path = start_cluster(1), directory / "drive/a.mbox"
    add_mailbox(primary, path, "rebate", "erased", "public")
    primary.run_cli("backup", directory / "0.backup")
    api_key = primary.create_api_key("walled", "--scope=read", "--deny=team:hr")
    primary.run_cli("label", path, "--add=team:hr", "--add=tag:read")
    primary.run_cli("label", *primary.search_ids("public"), "--remove=team:hr")
    add_mailbox(primary, path, "rebate", "public")
    primary.run_cli("backup", directory / "1.backup")
    standby = start_standby(start_cluster, primary)
    for name in ["0.backup", "1.backup"]:
        standby.run_cli("restore", directory / name, "--trust-labels")
    assert standby.search_ids("matter:1", api_key=api_key) == primary.search_ids("public")
    labels = standby.get_labels(*standby.search_ids("erased"))
    assert sorted(labels) == ["matter:1", "unverified team:hr"]


def test_restore_of_an_older_backup_grants_no_access_to_a_newer_message(
    cluster, directory, walled_key
):
    granted_key = cluster.create_api_key("granted", "--scope=read", "--require=client:acme")
    path = write_file(directory / "a.mbox", f"{HEAD}lunch\n\n{HEAD}tea\n\n")
    cluster.run_cli("add", path, "--keyword=client:acme")
    cluster.run_cli("backup", directory / "0.backup")
    cluster.run_cli("label", path, "--remove=client:acme", "--add=client:other")
    write_file(path, f"{HEAD}lunch\n\n{HEAD}tea\n\n{HEAD}rebate\n\n")
    cluster.run_cli("add", path, "--replace", "--keyword=client:other")
    cluster.run_cli("restore", directory / "0.backup")
    assert cluster.search_ids("rebate") and cluster.search_ids("lunch", api_key=granted_key)
    assert not cluster.search_ids("rebate", api_key=walled_key)
    visible_ids = cluster.search_ids("rebate", api_key=granted_key)
    check_behavior(not visible_ids, visible_ids)


@known_bug("later-wall-misses-kept-member")
def test_message_that_a_standby_keeps_is_behind_a_later_wall(start_cluster, directory):
    primary, path = start_cluster(1), directory / "drive/a.mbox"
    add_mailbox(primary, path, "rebate", "erased")
    primary.run_cli("backup", directory / "0.backup")
    primary.run_cli("label", path, "--add=team:hr")
    add_mailbox(primary, path, "rebate")
    primary.run_cli("backup", directory / "1.backup")
    standby = start_standby(start_cluster, primary)
    for name in ["0.backup", "1.backup"]:
        standby.run_cli("restore", directory / name)
    api_key = standby.create_api_key("walled", "--scope=read", "--deny=team:hr")
    assert standby.search_ids("erased") and not standby.search_ids("rebate", api_key=api_key)
    check_behavior(not standby.search_ids("erased", api_key=api_key), "the message is readable")


@pytest.mark.parametrize("query", ["matter:1", "rebate"])
def test_standby_restores_a_held_mailbox_that_has_grown(start_cluster, directory, query):
    primary, path = start_cluster(1), directory / "drive/a.mbox"
    add_mailbox(primary, path, "rebate")
    primary.run_cli("hold", "create", "suit", query)
    primary.run_cli("backup", directory / "0.backup")
    add_mailbox(primary, path, "rebate", "lunch")
    add_mailbox(primary, path, "rebate", "lunch", "tea")
    primary.run_cli("backup", directory / "1.backup")
    standby = start_standby(start_cluster, primary)
    standby.run_cli("restore", directory / "0.backup")
    result = standby.try_cli("restore", directory / "1.backup")
    check_behavior(standby.search_ids("tea"), result.stderr)
    # The older bytes lack held content, and an import cannot vouch for its own.
    assert standby.try_cli("restore", directory / "0.backup").returncode != 0
    add_mailbox(primary, path, "rebate", "lunch", "tea", "coffee")
    assert standby.get_status_code("POST", "/v1/import", primary.run_cli("export").encode()) == 409


def test_standby_restores_a_rewritten_archive_unless_its_bytes_are_held(start_cluster, directory):
    primary, path = start_cluster(1), directory / "drive/a.zip"
    add_archive(primary, path, {"1.txt": "rebate", "2.txt": "lunch"}, "--keyword=matter:1")
    primary.run_cli("hold", "create", "suit", "rebate")
    primary.run_cli("backup", directory / "0.backup")
    add_archive(primary, path, {"0.txt": "tea", "1.txt": "rebate"}, "--sync")
    primary.run_cli("backup", directory / "1.backup")
    standby = start_standby(start_cluster, primary)
    standby.run_cli("restore", directory / "0.backup")
    standby.run_cli("hold", "create", "own", "matter:1")
    assert standby.try_cli("restore", directory / "1.backup").returncode != 0
    standby.run_cli("hold", "release", "own")
    standby.run_cli("restore", directory / "1.backup")
    assert standby.search_ids("tea") and standby.search_ids("rebate")


def test_replacement_that_adds_a_held_label_and_drops_a_message_changes_nothing(cluster):
    def upload_mailbox(labels, *texts):
        content = "".join(f"{HEAD}{text}\n\n" for text in texts).encode()
        form = {"files": {"file": ("a.mbox", content)}, "data": {"keyword": labels}}
        return cluster.get_status_code("PUT", "/v1/documents/a.mbox", **form)

    cluster.run_cli("hold", "create", "suit", "matter:2")
    assert upload_mailbox(["matter:1"], "rebate", "lunch") == 200
    assert upload_mailbox(["matter:1", "matter:2"], "rebate", "tea") == 409
    assert cluster.get_labels("a.mbox") == ["matter:1"]
    assert not cluster.search_ids("matter:2 OR tea")
    assert upload_mailbox(["matter:1", "matter:2"], "rebate", "lunch", "tea") == 200


@known_bug("further-member-hides-partial-import")
def test_partial_import_serves_no_bytes_with_a_walled_member(start_cluster, directory):
    cluster, path = start_cluster(1), directory / "drive/a.zip"
    api_key = cluster.create_api_key("walled", "--scope=read", "--deny=team:hr")
    add_archive(cluster, path, {"1.txt": "rebate", "2.txt": "salary"}, "--keyword=matter:1")
    (member_id,) = cluster.search_ids("salary")
    cluster.run_cli("label", member_id, "--add=team:hr")
    lines = cluster.run_cli("export").splitlines()
    add_archive(cluster, path, {"1.txt": "rebate", "3.txt": "lunch"}, "--sync")
    body = "\n".join(line for line in lines if json.loads(line)["id"] != member_id)
    cluster.request_json("POST", "/v1/import", body.encode())
    options = {"params": {"id": str(path)}, "api_key": api_key}
    response = cluster.send_request("GET", "/v1/documents/-/content", **options)
    check_behavior(b"salary" not in response.content, response.status_code)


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
