"""Walls, duplicates and addresses of the items in PST files."""

import base64
import struct
import zlib

import pytest
from harness import check_behavior, known_bug, write_file
from outlook_files import (
    CREATION_TIME,
    MESSAGE_CLASS,
    SENDER_ADDRESS,
    SENDING_TIME,
    attach_file,
    attach_message,
    build_message,
    build_pst,
)

CONTENT_ID, MEDIA_TYPE, MESSAGE_CODE_PAGE = 0x3712001F, 0x370E001F, 0x3FFD0003
START_TIME, DELIVERY_TIME, FIRST_NAMED_STRING = 0x00600040, 0x0E060040, 0x8000001F
EXPAND = "--expand-attachments"
SECRET = b"falcon will bid forty million"
SIGNED_ENTITY = f"""\
Content-Type: multipart/signed; protocol="application/pkcs7-signature"; boundary="S"

--S
Content-Type: multipart/mixed; boundary="M"

--M
Content-Type: text/plain

see attached
--M
Content-Disposition: attachment; filename="terms.txt"
Content-Transfer-Encoding: base64

{base64.b64encode(SECRET).decode()}
--M--

--S
Content-Type: application/pkcs7-signature; name="smime.p7s"
Content-Transfer-Encoding: base64

MIAGCSqGSIb3DQEHAqCAMIACAQEx
--S--
""".replace("\n", "\r\n").encode()


@pytest.fixture
def add_file(cluster, directory):
    def add_file(name, content, *options):
        write_file(directory / name, content)
        cluster.run_cli("add", name, *options, cwd=directory)

    return add_file


def add_both_forms(add_file, attachment, properties=None):
    """Add two messages with `attachment`, and expand the second."""
    for name, options in [("whole", []), ("expanded", [EXPAND])]:
        message = build_message(name, "see attached") | (properties or {})
        add_file(f"{name}/mail.pst", build_pst(message, attachment), *options)


def check_secret_is_hidden(cluster, walled_key):
    assert len(cluster.search_ids("forty")) == 3
    ids = cluster.search_ids("forty", api_key=walled_key)
    check_behavior(not ids, f"the walled key finds {ids}")


def build_png():
    header = struct.pack(">IIBBBBB", 8, 8, 8, 0, 0, 0, 0)
    chunks = [b"IHDR" + header, b"IDAT" + zlib.compress(b"\0settleme" * 8), b"IEND"]
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        struct.pack(f">I{len(chunk)}sI", len(chunk) - 4, chunk, zlib.crc32(chunk))
        for chunk in chunks
    )


def convert_to_ansi(message):
    converted = {MESSAGE_CODE_PAGE: 1252}
    for tag, value in message.items():
        converted |= {tag - 1: value.encode("cp1252")} if isinstance(value, str) else {tag: value}
    return converted


def check_distinct_count(cluster, add_file, mailboxes, expected_count):
    for index, content in enumerate(mailboxes):
        add_file(f"custodian-{index}/mail.pst", content, EXPAND)
    assert len(cluster.search_ids("rebate")) == len(mailboxes)
    ids = cluster.search_ids({"query": "rebate", "deduplicate": True})
    check_behavior(len(ids) == expected_count, f"the distinct documents are {ids}")


def test_attached_picture_with_a_content_id_inherits_a_wall(cluster, add_file, walled_key):
    scan = build_png()
    add_file("acme/settlement.png", scan, "--keyword=client:acme")
    add_both_forms(add_file, attach_file("settlement.png", scan, {CONTENT_ID: "1@firm.example"}))
    assert len(cluster.search_ids('"see attached"')) == 2
    for document_id in cluster.search_ids("*", api_key=walled_key):
        options = {"api_key": walled_key, "params": {"id": document_id}}
        content = cluster.send_request("GET", "/v1/documents/-/content", **options).content
        check_behavior(scan not in content, f"the walled key gets the scan in {document_id}")


def test_attachment_of_a_signed_message_inherits_a_wall(cluster, add_file, walled_key):
    add_file("acme/terms.txt", SECRET, "--keyword=client:acme")
    attachment = attach_file("smime.p7m", SIGNED_ENTITY, {MEDIA_TYPE: "multipart/signed"})
    add_both_forms(add_file, attachment, {MESSAGE_CLASS: "IPM.Note.SMIME.MultipartSigned"})
    check_secret_is_hidden(cluster, walled_key)


def test_attached_message_with_its_own_creation_time_inherits_a_wall(cluster, add_file, walled_key):
    message = build_message("Falcon", SECRET.decode())
    add_file("ann/mail.pst", build_pst(message | {CREATION_TIME: 1_700_000_005}))
    cluster.run_cli("label", "--query=forty", "--add=client:acme")
    add_both_forms(add_file, attach_message(message | {CREATION_TIME: 1_700_086_400}))
    check_secret_is_hidden(cluster, walled_key)


def test_appointments_at_different_times_are_no_copies(cluster, add_file):
    item = build_message("meeting", "rebate") | {MESSAGE_CLASS: "IPM.Appointment"}
    mailboxes = [
        build_pst(item | {START_TIME: start_time, FIRST_NAMED_STRING: location})
        for start_time, location in [(1_700_100_000, "Boardroom"), (1_700_900_000, "Zurich")]
    ]
    check_distinct_count(cluster, add_file, mailboxes, 2)


@known_bug("outlook-copies-are-miscounted")
def test_message_in_ansi_strings_is_a_copy(cluster, add_file):
    message = build_message("lease", "rebate")
    mailboxes = [build_pst(message), build_pst(convert_to_ansi(message))]
    check_distinct_count(cluster, add_file, mailboxes, 1)


@known_bug("outlook-copies-are-miscounted")
def test_expanded_forwards_are_copies_despite_creation_times(cluster, add_file):
    forward, original = build_message("forward", "rebate"), build_message("lease", "discount")
    mailboxes = [
        build_pst(forward, attach_message(original | {CREATION_TIME: creation_time}))
        for creation_time in [1_700_000_100, 1_700_000_160]
    ]
    check_distinct_count(cluster, add_file, mailboxes, 1)


def test_sender_has_the_address_of_an_equal_recipient(cluster, add_file):
    exchange_name = "/O=FIRM/OU=FIRST ADMINISTRATIVE GROUP/CN=RECIPIENTS/CN=ALEE"
    message = build_message("training", "agenda") | {SENDER_ADDRESS: exchange_name}
    recipient = "Ann", exchange_name, "ann@firm.example"
    add_file("ann/mail.pst", build_pst(message, recipient=recipient))
    assert cluster.search_ids("to:ann@firm.example")
    ids = cluster.search_ids("from:ann@firm.example OR has:warning")
    check_behavior(ids, "the message has neither its sender's address nor a warning")


def test_load_file_has_each_recipient_once(cluster, add_file, directory):
    recipient = "Bob Ray", "bob@firm.example", "bob@firm.example"
    add_file("ann/mail.pst", build_pst(build_message("lease", "agenda"), recipient=recipient))
    options = "--query=agenda", "--format=concordance", "--bates-prefix=A"
    cluster.run_cli("export", directory / "production", *options)
    lines = (directory / "production/loadfile.dat").read_text("utf-8-sig").split("\n")
    cell = dict(zip(lines[0].split("\x14"), lines[1].split("\x14"), strict=True))["þTOþ"]
    check_behavior(cell == "þBob Ray <bob@firm.example>þ", cell)


@known_bug("unset-submit-time-leaves-item-undated")
def test_delivery_time_replaces_an_unset_submit_time(cluster, add_file):
    for name, unix_seconds in [("year-1601", -11_644_473_600), ("year-4501", 79_870_665_600)]:
        times = {SENDING_TIME: unix_seconds, DELIVERY_TIME: 1_600_000_000}
        add_file(f"{name}/mail.pst", build_pst(build_message(name, "rebate") | times))
    ids = cluster.search_ids("rebate")
    assert len(ids) == 2
    undated_ids = ids - cluster.search_ids("date:2020-09-13")
    check_behavior(not undated_ids, f"{undated_ids} lack the date of delivery")


def test_message_in_ansi_strings_inherits_a_wall(cluster, add_file, walled_key):
    message = build_message("Falcon", SECRET.decode())
    add_file("ann/mail.pst", build_pst(message))
    add_file("ann/menu.txt", b"lunch")
    cluster.run_cli("label", "--query=forty", "--add=client:acme")
    add_file("bob/mail.pst", build_pst(message | {CREATION_TIME: 1_700_000_005}))
    assert not cluster.search_ids("forty", api_key=walled_key)
    add_file("eve/mail.pst", build_pst(convert_to_ansi(message)))
    check_secret_is_hidden(cluster, walled_key)


@known_bug("pst-item-loses-multi-valued-properties")
def test_distribution_list_is_found_by_its_member(cluster):
    entry_id = bytes(24) + "Zelda\0SMTP\0zelda@cartel.example\0".encode("utf-16le")
    members = {MESSAGE_CLASS: "IPM.DistList", 0x80001102: struct.pack("<II", 1, 8) + entry_id}
    cluster.upload_file("a.pst", build_pst(build_message("Pricing", "list") | members))
    assert cluster.search_ids("pricing")
    check_behavior(cluster.search_ids("zelda"), "the member is not indexed")
