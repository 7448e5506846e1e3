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


@known_bug("readers-keep-one-guess")
def test_exported_message_after_a_colon_has_its_sender(cluster):
    def format_message(sender, body):
        header = f"From: {sender}@example.com\nTo: ann@example.com\nSubject: Lease\n"
        return f"{header}Date: 4 Mar 2014 10:00:00 -0500\nMessage-ID: <{sender}@x>\n\n{body}\n\n"

    def has_sender(name, body):
        text = format_message("eli", body) + format_message("bob", "Agreed.")
        return is_match(cluster, name, text.encode(), "from:bob@example.com")

    assert has_sender("control.txt", "Attached are the drafts")
    check_behavior(has_sender("export.txt", "Attached are the drafts:"), "no match")


@known_bug("readers-keep-one-guess")
def test_amount_in_a_csv_record_that_resembles_a_sentence_is_found(cluster):
    assert is_match(cluster, "control.csv", b"item,hours,rate\nRetainer $500,120,35\n", "$500")
    content = b"item,hours,rate\nRetainer $500,120,350\n"
    check_behavior(is_match(cluster, "fees.csv", content, "$500"), "no match")


@known_bug("readers-keep-one-guess")
def test_short_outlined_stamp_is_found(cluster):
    control, content = (
        (INPUT_DIRECTORY / f"outlined-{name}.pdf").read_bytes() for name in ["control", "short"]
    )
    assert is_match(cluster, "control.pdf", control, "WXC-00010457")
    check_behavior(is_match(cluster, "exhibit.pdf", content, '"PX 42"'), "no match")
