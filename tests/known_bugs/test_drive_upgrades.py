"""`add --sync` on documents without the records of this release, as after an upgrade."""

import json

from harness import check_behavior, known_bug, write_file


def test_unlinked_move_keeps_its_old_document_with_a_walled_label(start_cluster, directory):
    earlier, cluster = start_cluster(name="earlier"), start_cluster()
    drive = directory / "drive"
    old, form, copy, _ = (
        write_file(drive / name, text)
        for name, text in [("old", "terms"), ("form", "blank"), ("copy", "blank"), ("other", "x")]
    )
    earlier.run_cli("add", drive)
    new = old.rename(drive / "new")
    earlier.run_cli("add", drive, "--sync")
    # An export has the documents, but no links and no modification times.
    earlier.run_cli("export", directory / "export.jsonl")
    cluster.run_cli("import", directory / "export.jsonl")
    cluster.run_cli("label", old, copy, "--add=client:acme")
    cluster.create_api_key("outsider", "--deny=client:acme")
    cluster.run_cli("add", drive, "--sync")

    # This release has seen the copy beside the form, so it has not moved there.
    copy.unlink()
    for _ in range(2):
        result = cluster.try_cli("add", drive, "--sync", "--delete")
        assert cluster.get_labels(old) == ["client:acme"]
        assert result.returncode == 1 and f"label {new} --add client:acme" in result.stderr
        assert (cluster.get_labels(copy), cluster.get_labels(form)) == (None, [])
    cluster.run_cli("label", new, "--add", "client:acme")
    cluster.run_cli("add", drive, "--sync", "--delete")
    assert cluster.get_labels(old) is None


@known_bug("second-id-deleted-before-upgrade-returns")
def test_second_id_without_a_record_stays_deleted(cluster, directory):
    path = write_file(directory / "drive/memo.txt", "harbor lease")
    cluster.run_cli("add", path.parent)
    # An earlier release recorded the source of a document, but not its ID. No other document has
    # this spelling.
    source = json.loads(cluster.run_cli("get", "--json", path))["source"]
    form = {"data": {"source": source}, "files": {"file": (path.name, path.read_bytes())}}
    cluster.request_json("PUT", "/v1/documents/-", params={"id": "drive/memo.txt"}, **form)
    cluster.run_cli("delete", "drive/memo.txt")
    cluster.run_cli("add", "drive", "--sync", cwd=directory)
    check_behavior(cluster.get_labels("drive/memo.txt") is None, "the deleted document exists")
