"""Files whose words or fields are not found."""

from pathlib import Path

from harness import check_behavior, known_bug

INPUT_DIRECTORY = Path(__file__).with_name("inputs")


def is_match(cluster, name, content, query):
    cluster.upload_file(name, content)
    return name in cluster.search_ids(query)


def test_phrase_continues_on_the_next_page_after_an_abbreviation(cluster):
    content = (INPUT_DIRECTORY / "brief-period.pdf").read_bytes()
    assert is_match(cluster, "brief.pdf", content, '"Smith v. Jones"')


def test_short_outlined_stamp_is_found(cluster):
    control, content = (
        (INPUT_DIRECTORY / f"outlined-{name}.pdf").read_bytes() for name in ["control", "short"]
    )
    assert is_match(cluster, "control.pdf", control, "WXC-00010457")
    assert is_match(cluster, "exhibit.pdf", content, '"PX 42"')


@known_bug("scanned-redline-joins-words")
def test_inserted_word_of_a_scanned_redline_is_found(cluster):
    content = (INPUT_DIRECTORY / "scanned-redline.png").read_bytes()
    assert is_match(cluster, "redline.png", content, '"deliver the goods"')
    check_behavior(cluster.search_ids("reasonable") == {"redline.png"}, "the word is not found")


def is_match_or_has_warning(cluster, name, content, query):
    return is_match(cluster, name, content, query) or name in cluster.search_ids("has:warning")


@known_bug("addressed-cover-sheet-hides-message-fields")
def test_message_after_an_addressed_cover_sheet_has_its_sender(cluster):
    message = (
        b"Message-ID: <1@firm.example>\nFrom: bob@firm.example\nTo: ann@firm.example\n"
        b"Date: Sun, 9 Mar 2014 10:00:00 +0000\nSubject: Lease\n\nAgreed.\n"
    )
    query = "from:bob@firm.example"
    assert is_match(cluster, "control.txt", b"Cover\n\x0c" + message, query)
    content = b"Cover\nTo: Opposing counsel\n\nPage one\n\x0c" + message
    check_behavior(is_match_or_has_warning(cluster, "a.txt", content, query), "no sender")


@known_bug("timestamp-after-at-breaks-phrase")
def test_phrase_continues_after_the_only_timestamp(cluster):
    template = "1 A. We parked at{}\n2 the warehouse.\n3 Q. Who was there?\n4 A. My lawyer.\n"
    query = '"parked at the warehouse"'
    assert is_match(cluster, "control.txt", template.format("").encode(), query)
    content = template.format(" 10:14:15").encode()
    check_behavior(is_match_or_has_warning(cluster, "a.txt", content, query), "no phrase")
