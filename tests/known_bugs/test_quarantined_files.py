"""The files of documents that a restore has quarantined."""

import pytest
from harness import check_behavior, write_file


@pytest.mark.parametrize("change", ["copy", "rename_and_edit", "replace"])
def test_add_keeps_the_quarantine(cluster, walled_key, directory, change):
    path = write_file(directory / "drive/brief.txt", "merger")
    write_file(directory / "drive/menu.txt", "lunch")
    cluster.run_cli("add", "--sync", "drive", cwd=directory)
    backup = cluster.send_request("GET", "/v1/backup").content
    cluster.run_cli("label", "drive/brief.txt", "--add", "client:acme")
    cluster.run_cli("delete", "drive/brief.txt")
    cluster.request_json("POST", "/v1/restore", backup)
    assert cluster.search_ids("restored:unreviewed") == {"drive/brief.txt"}
    arguments = ["--sync", "--delete", "drive"]
    if change == "copy":
        write_file(path.with_name("copy.txt"), "merger")
    elif change == "rename_and_edit":
        path.rename(path.with_name("final.txt")).write_text("merger final")
    else:
        arguments = ["--replace", "drive/brief.txt"]
    cluster.try_cli("add", *arguments, cwd=directory)
    visible_ids = cluster.search_ids("merger", api_key=walled_key)
    check_behavior(not visible_ids, visible_ids)
