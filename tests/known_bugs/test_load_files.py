"""The mail fields of a production's load file."""

from harness import check_behavior, known_bug, write_file


@known_bug("load-file-has-search-fields-without-message")
def test_attachment_without_its_message_has_no_relay_recipient(cluster, directory):
    write_file(
        directory / "mail/a.eml",
        "Delivered-To: blind@b.example\nFrom: a@a.example\nTo: b@b.example\n"
        "Content-Type: multipart/mixed; boundary=b\n\n--b\n\ncover\n"
        "--b\nContent-Disposition: attachment; filename=prices.txt\n\nrebate\n--b--\n",
    )
    cluster.run_cli("add", directory / "mail", "--expand-attachments")
    options = "--query=rebate", "--format=concordance", "--bates-prefix=A"
    cluster.run_cli("export", directory / "production", *options)
    lines = (directory / "production/loadfile.dat").read_text("utf-8-sig").split("\n")
    cell = dict(zip(lines[0].split("\x14"), lines[1].split("\x14"), strict=True))["þTOþ"]
    check_behavior(cell == "þb@b.exampleþ", cell)
