"""What a writer behind a wall can change in the set of added files."""

import hashlib

import pytest
from added_files import create_walled_file, hash_text
from harness import check_behavior, known_bug, write_file

DOUBT = "only a writer to whom one of its labels is denied"
WALLED_LABEL_HASH = hash_text("client")[-4:] + hash_text("client:acme")[:12]
DENIED_LABELS_KEY = b"\0denied\0".hex()


def hash_content(path):
    return hashlib.sha256(path.read_bytes()).hexdigest()


def change_version(cluster, api_key, change, path, source):
    """Also try to remove the gateway's record of this writer."""
    sha256 = hash_content(path)
    for identity, version in [(source, sha256), (f"document {path}", f"{sha256} {source}")]:
        bucket = int(hash_text(identity.removesuffix(path.name))[-2:], 16)
        for route, fingerprint in [
            (change, hash_text(identity) + hash_text(version)),
            ("remove", DENIED_LABELS_KEY + WALLED_LABEL_HASH),
        ]:
            body = {"bucket": bucket, "fingerprints": [fingerprint]}
            cluster.request_json("POST", f"/v1/added-files/{route}", body, api_key=api_key)


def change_labels(cluster, api_key, change, identities):
    for identity in identities:
        key = hash_text(f"labels of {identity}")
        body = {"bucket": int(key[-2:], 16), "fingerprints": [key + WALLED_LABEL_HASH]}
        cluster.request_json("POST", f"/v1/added-files/{change}", body, api_key=api_key)


def remove_records(cluster, api_key, name):
    key = hash_text(name)
    body = {"bucket": int(key[-2:], 16), "fingerprints": [key + 16 * "0"]}
    records = cluster.request_json("POST", "/v1/added-files/find", body, api_key=api_key)
    cluster.request_json("POST", "/v1/added-files/remove", records, api_key=api_key)


@pytest.mark.parametrize("caller", ["admin", "behind another wall"])
def test_writer_behind_a_wall_cannot_record_a_walled_file_as_deleted(
    cluster, directory, walled_key, caller
):
    path, source = create_walled_file(cluster, directory)
    options = []
    if caller != "admin":
        options = ["--api-key", cluster.create_api_key("nightly", "--scope=write", "--deny=a:b")]
    change_version(cluster, walled_key, "insert", path, source)
    change_labels(cluster, walled_key, "insert", [source, hash_content(path)])
    for _ in range(2):
        result = cluster.try_cli("add", path.parent, "--sync", *options)
        assert result.returncode == 1 and DOUBT in result.stderr, result.stderr
    cluster.run_cli("add", path, *options)
    assert cluster.get_labels(path) == ["client:acme"]
    cluster.run_cli("delete", path)
    cluster.run_cli("add", path.parent, "--sync", *options)
    assert cluster.get_labels(path) is None


def test_deleting_an_unlabelled_copy_does_not_keep_a_walled_file_out(
    cluster, directory, walled_key
):
    path, source = create_walled_file(cluster, directory)
    upload = {"files": {"file": (path.name, path.read_bytes())}, "params": {"id": str(path)}}
    cluster.request_json("PUT", "/v1/documents/-", api_key=walled_key, **upload)
    change_version(cluster, walled_key, "insert", path, source)
    cluster.run_cli("delete", path, "--api-key", walled_key)
    assert DOUBT in cluster.try_cli("add", path.parent, "--sync").stderr


def test_ordinary_deletions_stay_skipped_beside_a_walled_writer(cluster, directory, walled_key):
    walled, _ = create_walled_file(cluster, directory)
    empty = write_file(walled.with_name("empty.txt"), "")
    own = write_file(directory / "open/notes.txt", "notes")
    cluster.run_cli("add", walled.parent, "--sync")
    cluster.run_cli("add", own.parent, "--api-key", walled_key)
    cluster.run_cli("delete", walled, empty, own)
    cluster.run_cli("add", walled.parent, "--sync")
    walled.rename(walled.with_name("renamed.txt"))
    cluster.run_cli("add", walled.parent, "--sync")
    cluster.run_cli("add", own.parent, "--sync", "--keyword=client:beta")
    assert cluster.search_ids("client:acme OR client:beta") == {str(walled.with_name("first.txt"))}


def test_writer_behind_a_wall_cannot_remove_the_recorded_label_of_a_walled_file(
    cluster, directory, walled_key
):
    path, source = create_walled_file(cluster, directory)
    cluster.run_cli("add", path.parent, "--sync")
    change_labels(cluster, walled_key, "remove", [source, hash_content(path)])
    remove_records(cluster, walled_key, f"origins of {hash_content(path)}")
    copy = write_file(directory / "open/copy.txt", path.read_bytes())
    result = cluster.try_cli("add", copy.parent)
    assert cluster.get_labels(copy) is None
    assert "would lack a walled or held label" in result.stderr


@known_bug("writer-records-file-as-deleted")
def test_writer_behind_a_wall_cannot_record_a_returning_file_as_deleted(
    cluster, directory, walled_key
):
    path, source = create_walled_file(cluster, directory)
    cluster.run_cli("add", path.parent, "--sync")
    absent = path.rename(directory / "absent.txt")
    cluster.run_cli("add", path.parent, "--sync", "--delete")
    assert cluster.get_labels(path) is None
    absent.rename(path)
    change_version(cluster, walled_key, "insert", path, source)
    result = cluster.try_cli("add", path.parent, "--sync")
    check_behavior("skipped" not in result.stderr, result.stderr)


@known_bug("writer-records-file-as-deleted")
def test_writer_behind_a_wall_cannot_undo_the_deletion_of_a_walled_file(
    cluster, directory, walled_key
):
    path, source = create_walled_file(cluster, directory)
    cluster.run_cli("add", path.parent, "--sync")
    cluster.run_cli("delete", path)
    change_version(cluster, walled_key, "remove", path, source)
    for kind in ["instances", "modification times", "origins"]:
        remove_records(cluster, walled_key, f"{kind} of {hash_content(path)}")
    cluster.try_cli("add", path.parent, "--sync")
    check_behavior(cluster.get_labels(path) is None, "the document has returned")
