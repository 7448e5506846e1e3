"""What a writer behind a wall can do to the entries of `sealdex add`."""

import json

import pytest
from harness import check_behavior, known_bug, write_file
from proxies import start_http_proxy


def create_walled_file(cluster, directory):
    """Return the path and the source of a new file in a directory with a walled label."""
    first = write_file(directory / "acme/first.txt", "engagement")
    cluster.run_cli("add", first.parent, "--keyword=client:acme")
    path = write_file(directory / "acme/offer.txt", "we offer 7")
    source = json.loads(cluster.run_cli("get", "--json", first))["source"]
    return path, source.removesuffix(first.name) + path.name


def list_entries(cluster, api_key=None):
    body = {"prefix": [], "limit": 100}
    return cluster.request_json("POST", "/v1/file-entries/list", body, api_key=api_key)["entries"]


def list_keys_of_deleted_documents(cluster):
    keys = [entry["key"] for entry in list_entries(cluster) if not entry["has_document"]]
    return [key for key in keys if key["id_hash"]]


def send_operation(cluster, api_key, operation):
    body = {"operations": [operation]}
    return cluster.get_status_code("POST", "/v1/file-entries/commit", body, api_key=api_key)


def test_writer_behind_a_wall_cannot_record_a_returning_file_as_deleted(
    cluster, directory, walled_key
):
    path, _ = create_walled_file(cluster, directory)
    cluster.run_cli("add", path.parent, "--sync")
    absent = path.rename(directory / "absent.txt")
    cluster.run_cli("add", path.parent, "--sync", "--delete")
    absent.rename(path)
    (key,) = list_keys_of_deleted_documents(cluster)
    assert list_entries(cluster, walled_key) == []
    skip = {"path": key["path"], "content": key["content"], "label_hashes": [], "state": {}}
    assert send_operation(cluster, walled_key, {"op": "skip", **skip}) == 403
    send_operation(cluster, walled_key, {"op": "record", "key": key, "state": {}})
    cluster.run_cli("add", path.parent, "--sync")
    assert cluster.get_labels(path) == ["client:acme"]


def test_writer_behind_a_wall_cannot_undo_the_deletion_of_a_walled_file(
    cluster, directory, walled_key
):
    path, _ = create_walled_file(cluster, directory)
    cluster.run_cli("add", path.parent, "--sync")
    cluster.run_cli("delete", path)
    (key,) = list_keys_of_deleted_documents(cluster)
    for entry in list_entries(cluster):
        assert send_operation(cluster, walled_key, {"op": "remove", "key": entry["key"]}) == 403
    send_operation(
        cluster, walled_key, {"op": "record", "key": key, "state": {"status": "retired"}}
    )
    cluster.run_cli("add", path.parent, "--sync")
    assert cluster.get_labels(path) is None


@pytest.mark.parametrize("has_source", [False, True])
def test_deleting_an_unlabelled_copy_does_not_keep_a_walled_file_out_silently(
    cluster, directory, walled_key, has_source
):
    path, source = create_walled_file(cluster, directory)
    upload = {
        "data": {"source": source} if has_source else {},
        "files": {"file": (path.name, path.read_bytes())},
        "params": {"id": str(path)},
    }
    if cluster.get_status_code("PUT", "/v1/documents/-", api_key=walled_key, **upload) == 200:
        cluster.run_cli("delete", path, "--api-key", walled_key)
    result = cluster.try_cli("add", path.parent, "--sync")
    assert cluster.get_labels(path) == ["client:acme"] or f"failed: {path}" in result.stderr


def test_ordinary_deletions_stay_skipped_beside_a_walled_writer(cluster, directory, walled_key):
    walled, _ = create_walled_file(cluster, directory)
    empty = write_file(walled.with_name("empty.txt"), "")
    cluster.run_cli("add", walled.parent, "--sync")
    # A restricted writer's file fails if it has the birth time of a hidden one.
    own = write_file(directory / "open/notes.txt", "notes")
    cluster.run_cli("add", own.parent, "--api-key", walled_key)
    cluster.run_cli("delete", walled, empty, own)
    cluster.run_cli("add", walled.parent, "--sync")
    walled.rename(walled.with_name("renamed.txt"))
    cluster.run_cli("add", walled.parent, "--sync")
    cluster.run_cli("add", own.parent, "--sync", "--keyword=client:beta")
    assert cluster.search_ids("client:acme OR client:beta") == {str(walled.with_name("first.txt"))}


@pytest.mark.parametrize("is_wall_late", [False, True])
def test_document_of_an_interrupted_restricted_writer_stays_deleted(
    cluster, directory, walled_key, is_wall_late
):
    api_key = cluster.create_api_key("nightly", "--scope=write") if is_wall_late else walled_key
    paths = [write_file(directory / f"drive/{name}", name) for name in "abc"]

    def interrupt_command(method, request_path):
        if method == "PUT" and request_path.endswith("b"):
            cluster.run_cli("wall", "set", "other", "--deny=client:other", "--everyone")
        elif method == "PUT" and request_path.endswith("c"):
            cluster.kill_process(cluster.gateway)

    url = start_http_proxy(cluster.gateway, interrupt_command)
    options = ["--jobs=1", "--retry-seconds=0", f"--api-key={api_key}"]
    assert cluster.try_cli("add", paths[0].parent, *options, url=url).returncode
    cluster.restart_process(cluster.gateway)
    cluster.wait_until_ready()
    assert [cluster.get_labels(path) for path in paths[:2]] == [[], []]
    cluster.run_cli("delete", *paths[:2])
    cluster.run_cli("add", paths[0].parent, "--sync")
    assert [cluster.get_labels(path) for path in paths] == [None, None, []]


def test_writer_behind_a_wall_stores_no_new_file_of_a_renamed_walled_directory(
    cluster, directory, walled_key
):
    drive = write_file(directory / "drive/menu.txt", "lunch").parent
    write_file(drive / "acme/first.txt", "engagement")
    cluster.run_cli("add", drive)
    cluster.run_cli("add", drive / "acme", "--keyword=client:acme")
    (drive / "acme").rename(drive / "merger")
    write_file(drive / "merger/offer.txt", "offer")
    write_file(drive / "merger/drafts/offer.txt", "second offer")
    write_file(drive / "events/picnic.txt", "picnic")
    for path in [drive, drive / "merger", drive / "merger/drafts/offer.txt"]:
        assert cluster.try_cli("add", path, f"--api-key={walled_key}").returncode
        check_behavior(not cluster.search_ids("offer", api_key=walled_key), "the wall is passed")
    assert cluster.search_ids("picnic", api_key=walled_key)


@known_bug("moved-directory-without-own-rule")
@pytest.mark.parametrize(
    ("rule_directory", "rule_option", "moved_directory"),
    [
        ("clients", "--path-labels={client}", "clients/acme"),
        ("clients/acme", "--keyword=client:acme", "clients/acme/deal"),
    ],
    ids=["template", "subdirectory"],
)
def test_writer_behind_a_wall_stores_no_new_file_of_a_moved_directory_without_a_rule(
    cluster, directory, walled_key, rule_directory, rule_option, moved_directory
):
    drive = write_file(directory / "drive/menu.txt", "lunch").parent
    cluster.run_cli("add", drive)
    write_file(drive / "clients/acme/first.txt", "engagement")
    terms = write_file(drive / "clients/acme/deal/terms.txt", "terms")
    cluster.run_cli("add", drive / rule_directory, rule_option)
    cluster.run_cli("add", drive, "--sync")
    assert cluster.get_labels(terms) == ["client:acme"]
    assert not cluster.search_ids("engagement OR terms", api_key=walled_key)
    (drive / moved_directory).rename(drive / "merger")
    write_file(drive / "merger/offer.txt", "offer")
    cluster.try_cli("add", drive, f"--api-key={walled_key}")
    visible_ids = cluster.search_ids("offer", api_key=walled_key)
    check_behavior(not visible_ids, visible_ids)
