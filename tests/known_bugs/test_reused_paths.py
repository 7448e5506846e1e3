"""Labels of a synchronized file whose path another file takes on the same day."""

import pytest
from harness import check_behavior, known_bug, write_file


@pytest.fixture
def drive(cluster, directory):
    write_file(directory / "drive/open/exhibit-1.txt", "settlement")
    write_file(directory / "drive/closed/readme.txt", "readme")
    cluster.run_cli("add", directory / "drive", "--public")
    cluster.run_cli("label", directory / "drive/open/exhibit-1.txt", "--add=client:acme")
    return directory / "drive"


def test_inserted_file_gets_no_label_of_the_file_that_had_its_name(cluster, drive):
    (drive / "open/exhibit-1.txt").rename(drive / "open/exhibit-2.txt")
    write_file(drive / "open/exhibit-1.txt", "index")
    cluster.try_cli("add", drive, "--sync")
    check_behavior(not cluster.search_ids("index client:acme"), "the new file has the label")


@known_bug("reused-path-counts-as-an-edit")
def test_file_that_leaves_the_given_directory_keeps_its_label(cluster, drive):
    (drive / "open/exhibit-1.txt").rename(drive / "closed/exhibit-1.txt")
    write_file(drive / "open/exhibit-1.txt", "index")
    for path in (drive / "open", drive):
        cluster.try_cli("add", path, "--sync")
    check_behavior(cluster.search_ids("settlement client:acme"), "the moved file lacks it")


def test_deleted_file_that_is_edited_behind_its_copy_stays_deleted(cluster, drive):
    path = drive / "open/exhibit-1.txt"
    cluster.run_cli("delete", path)
    path.rename(drive / "open/draft.txt").write_text("settlement, amended")
    write_file(path, "settlement")
    cluster.try_cli("add", drive, "--sync")
    check_behavior(not cluster.search_ids("settlement"), "the edited file is stored")


def test_walled_file_that_is_edited_behind_its_copy_stays_hidden(cluster, drive, walled_key):
    path = drive / "open/exhibit-1.txt"
    path.rename(drive / "open/draft.txt").write_text("settlement, amended")
    write_file(path, "settlement")
    for _ in range(2):
        assert "draft.txt" in cluster.try_cli("add", drive, "--sync").stderr
        assert not cluster.search_ids("settlement", api_key=walled_key)
