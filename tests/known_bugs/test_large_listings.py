"""Listings of `sealdex add` whose new files are planned in partitions."""

import zipfile

from harness import check_behavior, write_file


def test_edit_with_the_bytes_of_a_new_walled_member_gets_its_label(cluster, directory, walled_key):
    drive = write_file(directory / "drive/open/memo.txt", "draft").parent.parent
    write_file(drive / "acme/first.txt", "engagement")
    cluster.run_cli("add", drive, "--public")
    cluster.run_cli("add", drive / "acme", "--keyword=client:acme")
    with zipfile.ZipFile(drive / "acme/case.zip", "w") as archive:
        archive.writestr("offer.txt", "offer")
    write_file(drive / "open/memo.txt", "offer")
    write_file(drive / "open/menu.txt", "lunch")
    cluster.run_cli("add", drive, "--sync", "--max-planned-files=1")
    check_behavior(not cluster.search_ids("offer", api_key=walled_key), "the wall is passed")


def test_archive_with_a_member_of_a_new_walled_one_gets_its_label(cluster, directory, walled_key):
    drive = write_file(directory / "drive/open/memo.txt", "draft").parent.parent
    write_file(drive / "acme/first.txt", "engagement")
    cluster.run_cli("add", drive, "--public")
    cluster.run_cli("add", drive / "acme", "--keyword=client:acme")
    for index in range(6):
        for name in ["acme", "open"]:
            with zipfile.ZipFile(drive / f"{name}/{index}.zip", "w") as archive:
                archive.writestr("offer.txt", f"offer {index}")
                archive.writestr("cover.txt", f"{name} {index}")
    cluster.run_cli("add", drive, "--sync", "--max-planned-files=1")
    assert len(cluster.search_ids("offer")) == 12
    assert not cluster.search_ids("offer", api_key=walled_key)
