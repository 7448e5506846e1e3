"""Searches with missing or extra matches."""

import pytest
from harness import check_behavior, known_bug

LONG_WORD = "a" * 256


def build_case(name, search, control_text, text, is_match=True):
    """`search` gives `is_match` for `control_text`, and should give the same for `text`."""
    return pytest.param(search, control_text, text, is_match, marks=known_bug(name), id=name)


TEXT_CASES = [
    build_case(
        "keyword-misses-spellings",
        {"keywords": ["attorney-client"]},
        "an attorney-client memo",
        "an attorney-\nclient memo",
    ),
    build_case("keyword-misses-spellings", {"any_of": [["U.S.C."]]}, "28 U.S.C. 1", "28 USC 1"),
    build_case(
        "line-end-hides-matches",
        "terminate w/4 convenience",
        "terminate this agreement for convenience",
        "terminate this agree-\nment for convenience",
    ),
    build_case("line-end-hides-matches", '"pay $ 500 now"', "pay $ 500 now", "pay $\n500 now"),
    build_case("line-end-hides-matches", "$700", "a fee of $700", "a fee of $\u200b700"),
    build_case("line-end-hides-matches", "손해배상", "손해배상 책임", "손해\n배상 책임"),
    build_case("trademark-sign-breaks-phrase", '"acme widget"', "Acme® Widget", "Acme™ Widget"),
    build_case("amounts-misread", "$0", "a payment of $0.", "a payment of $0.00."),
    build_case("amounts-misread", "$2", "Year 2 $900 a unit", "Year 2 $[***] a unit", False),
    build_case("abbreviation-with-v", "RAV", "R.A.V. v. St. Paul", "R. A. V. v. St. Paul"),
    build_case("comma-joins-amounts", "$500", "Acme,$500,paid", "Acme,$500,2031-03-04"),
    build_case(
        "nested-proximity-reuses-word",
        'notice w/10 ("written notice" OR (30 w/2 days))',
        "Give notice now.",
        "Give written notice now.",
        False,
    ),
    build_case(
        "citation-read-as-label", {"keywords": ["401k:2019"]}, "2019 401k", "401k 2019", False
    ),
    build_case("long-words-share-term", LONG_WORD + "x", "a" * 200 + "y", LONG_WORD + "y", False),
    build_case("unusual-hyphens-and-apostrophes", "pocket", "out-of-pocket", "out\xadof\xadpocket"),
    build_case("unusual-hyphens-and-apostrophes", "Hawai'i", "Hawai\u2019i", "Hawai\u02bbi"),
]


@pytest.mark.parametrize(("search", "control_text", "text", "is_match"), TEXT_CASES)
def test_text_matches_like_its_control(cluster, search, control_text, text, is_match):
    cluster.put_document("control", control_text)
    cluster.put_document("document", text)
    ids = cluster.search_ids(search)
    assert ("control" in ids) == is_match
    check_behavior(("document" in ids) == is_match, ids)


@known_bug("range-misses-padded-numbers")
def test_range_matches_padded_numbers(cluster):
    for month in ["08", "10"]:
        cluster.put_document(month, "lease", [f"month:{month}"])
    assert cluster.search_ids("month:08..11") == {"08", "10"}
    response = cluster.send_request("POST", "/v1/search", {"query": "month:8..11"})
    check_behavior(response.status_code == 400 or response.json()["count"] == 2, response.text)


@known_bug("field-prefix-of-amount")
def test_prefix_of_amount_matches_file_name(cluster):
    cluster.upload_file("Invoice $500.txt", b"Payable now.")
    assert cluster.search_ids("$5*")
    check_behavior(cluster.search_ids("name:$5*"), "no match")


@known_bug("address-matches-other-mailboxes")
def test_address_matches_only_its_mailbox(cluster):
    for name in ["ann", "mary.ann"]:
        message = f"From: {name}@example.com\nTo: bob@example.net\nSubject: lease\n\nSigned.\n"
        cluster.upload_file(f"{name}.eml", message.encode())
    ids = cluster.search_ids("from:ann@example.com")
    assert "ann.eml" in ids
    check_behavior(len(ids) == 1, ids)


@known_bug("date-pages-repeat-document")
def test_document_whose_date_changes_is_on_one_page(cluster):
    for day in range(1, 4):
        cluster.put_document(f"memo-{day}", "lease", [f"date:2020-01-0{day}"])
    search = {"query": "lease", "sort": "date", "limit": 1}
    page = cluster.request_json("POST", "/v1/search", search)
    assert page["ids"] == ["memo-3"]
    cluster.run_cli("label", "memo-3", "--add=date:2019-01-03", "--remove=date:2020-01-03")
    later_ids = cluster.search_ids(search | {"limit": 10, "cursor": page["cursor"]})
    check_behavior("memo-3" not in later_ids, later_ids)


@known_bug("ampersand-makes-phrase")
@pytest.mark.parametrize("query", ['"lease"&"rent"', "lease&&rent"])
def test_ampersand_without_spaces_is_an_operator_or_refused(cluster, query):
    cluster.put_document("memo", "The rent under this lease")
    assert cluster.search_ids('"lease" & "rent"')
    response = cluster.send_request("POST", "/v1/search", {"query": query})
    check_behavior(response.status_code == 400 or response.json()["count"], response.text)
