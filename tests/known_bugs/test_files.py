"""Files whose words or fields are not found."""

from pathlib import Path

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
