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
