"""Files whose words or fields are not found."""

from email.message import EmailMessage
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


def test_deletion_keeps_a_scanned_redline_that_matches_by_a_misread_version(cluster):
    """The scan changes Lessor to Lessee, and OCR reads one version as Lesser."""
    content = (INPUT_DIRECTORY / "redline-misread.png").read_bytes()
    assert is_match(cluster, "redline.png", content, "lessor lessee")
    cluster.put_document("memo", "the lesser evil")
    query = "lesser OR lessor"
    reply = cluster.request_json("POST", "/v1/delete-by-query", {"query": query, "dry_run": True})
    assert (reply["ids"], reply["excluded_ids"]) == (["memo"], ["redline.png"])
    cluster.request_json("POST", "/v1/delete-by-query", {"query": query, "expected_count": 1})
    assert cluster.search_ids(query) == {"redline.png"}
    cluster.run_cli("label", "redline.png", "--add=matter:7")
    cluster.request_json("POST", "/v1/delete-by-query", {"query": "matter:7", "expected_count": 1})
    assert not cluster.search_ids(query)


def list_deletable_ids(cluster, query):
    request = {"query": query, "dry_run": True}
    return cluster.request_json("POST", "/v1/delete-by-query", request)["ids"]


def test_deletion_keeps_a_message_that_matches_by_a_version_of_a_small_redline(cluster):
    message = EmailMessage()
    message["From"], message["Subject"] = "bob@firm.example", "Clause 4"
    message.set_content("See the change below.")
    picture = (INPUT_DIRECTORY / "redline-small.png").read_bytes()
    message.add_related(picture, "image", "png", cid="<clause>", disposition="inline")
    assert is_match(cluster, "clause.eml", message.as_bytes(), "lessor OR lesser")
    assert list_deletable_ids(cluster, "lessor OR lesser") == []


def test_deletion_takes_a_scanned_redline_by_a_plain_label_or_its_name(cluster):
    content = (INPUT_DIRECTORY / "redline-misread.png").read_bytes()
    assert is_match(cluster, "redline.png", content, "has:warning")
    cluster.run_cli("label", "redline.png", "--add=obsolete")
    for query in ["obsolete", 'name:"redline.png"']:
        assert list_deletable_ids(cluster, query) == ["redline.png"], query
    query = '"lessor shall keep"'
    assert (cluster.search_ids(query), list_deletable_ids(cluster, query)) == ({"redline.png"}, [])


def test_memo_with_a_line_for_each_author_has_its_date(cluster):
    authors = b"From: Ann Lee\n <ann@firm.example>\nFrom: joe@firm.example\n"
    memo = authors + b"To: bob@firm.example\nDate: 9 Mar 2014 10:00 +0000\n\nPlease review.\n"
    assert is_match(cluster, "memo.txt", memo, "date:2014-03-09 to:bob@firm.example")
