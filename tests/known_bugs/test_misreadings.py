"""Files that a reader misreads without a warning."""

from email.message import EmailMessage
from pathlib import Path

from harness import check_behavior, known_bug


def is_match_or_has_warning(cluster, name, content, word):
    cluster.upload_file(name, content)
    return name in cluster.search_ids(f"{word} OR has:warning")


def test_word_of_a_short_text_in_code_page_850_is_found(cluster):
    text = "Lieferung an die Straße 5 in Berlin\n"
    assert is_match_or_has_warning(cluster, "control.txt", text.encode("cp1252"), "Straße")
    is_found = is_match_or_has_warning(cluster, "order.txt", text.encode("cp850"), "Straße")
    check_behavior(is_found, "no match and no warning")


@known_bug("small-picture-is-misread")
def test_word_of_a_blurred_stamp_in_a_message_is_found(cluster):
    stamp = (Path(__file__).with_name("inputs") / "blurred-stamp.png").read_bytes()
    assert is_match_or_has_warning(cluster, "control.png", stamp, "privileged")
    message = EmailMessage()
    message["From"], message["Subject"] = "bob@firm.example", "Lease"
    message["Date"] = "Sun, 9 Mar 2014 10:00:00 +0000"
    message.set_content("Agreed.")
    message.add_related(stamp, "image", "png", cid="<stamp>", disposition="inline")
    is_found = is_match_or_has_warning(cluster, "a.eml", message.as_bytes(), "privileged")
    check_behavior(is_found, "no match and no warning")


@known_bug("corrupt-bytes-change-words")
def test_corrupt_byte_of_a_message_gives_a_warning(cluster):
    message = b"Message-ID: <1@firm.example>\nFrom: bob@firm.example\n\nThe lease ends.\n"
    assert is_match_or_has_warning(cluster, "control.eml", message, "lease")
    content = message.replace(b"lease", b"leasd")
    check_behavior(is_match_or_has_warning(cluster, "a.eml", content, "lease"), "no word")


@known_bug("short-struck-word-is-undetected")
def test_short_struck_word_of_a_scan_is_found(cluster):
    """The scan has a struck 30, a space and an underlined 60."""
    page = (Path(__file__).with_name("inputs") / "redline-short-space.png").read_bytes()
    assert is_match_or_has_warning(cluster, "redline.png", page, "efforts")
    is_found = is_match_or_has_warning(cluster, "redline.png", page, '"that 60 efforts"')
    check_behavior(is_found, "no match and no warning")


def test_message_directly_below_a_dated_cover_sheet_has_its_date(cluster):
    sheet = b"COVER SHEET\nDate: 2 Feb 2023\nBox 7\n"
    message = (
        b"From: kim@firm.example\nTo: eve@firm.example\nDate: 9 Mar 2014 10:00 +0000\n"
        b"Message-ID: <1@firm.example>\n\nAgreed.\n"
    )
    query = "date:2014-03-09"
    assert is_match_or_has_warning(cluster, "control.txt", sheet + b"\n" + message, query)
    is_found = is_match_or_has_warning(cluster, "a.txt", sheet + message, query)
    check_behavior(is_found, "no match and no warning")


def test_message_in_outlooks_layout_below_a_cover_sheet_has_its_date(cluster):
    message = (
        b"From: Eve Moss <eve@firm.example>\nSent: Monday, June 2, 2014 9:00 AM\n"
        b"To: Raj Patel\nSubject: Merger\n\nPlease sign.\n"
    )
    query = "date:2014-06-02"
    assert is_match_or_has_warning(cluster, "control.txt", message, query)
    is_found = is_match_or_has_warning(cluster, "a.txt", b"COVER SHEET\nBox 7\n" + message, query)
    check_behavior(is_found, "no match and no warning")
