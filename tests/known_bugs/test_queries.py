"""Searches with missing or extra matches."""

import io
import zipfile

import pytest
from harness import SMALL_SEGMENTS, check_behavior, known_bug


def test_amount_in_a_csv_field_is_found(cluster):
    cluster.upload_file("loans.csv", b"loan,months,rate,fee,units\nAcme,36,5%,$40,250\n")
    assert cluster.search_ids("5% $40") == {"loans.csv"}
    assert not cluster.search_ids("$40,250")


def test_argument_that_spells_a_label_with_a_space_in_its_name_is_refused(cluster):
    cluster.put_document("memo", "lease", ["matter no:1042", "client:acme"])
    result = cluster.try_cli("search", "matter no:1042")
    assert result.returncode != 0
    assert '`"matter no":1042` or `matter AND no:1042`' in result.stderr
    for argument in ['"matter no":1042', "lease client:acme"]:
        assert cluster.try_cli("search", argument).stdout == "memo\n"


def test_document_whose_date_changes_is_on_one_page(cluster):
    for day in range(1, 4):
        cluster.put_document(f"memo-{day}", "lease", [f"date:2020-01-0{day}"])
    search = {"query": "lease", "sort": "date", "limit": 1}
    page = cluster.request_json("POST", "/v1/search", search)
    assert page["ids"] == ["memo-3"]
    cluster.run_cli("label", "memo-3", "--add=date:2019-01-03", "--remove=date:2020-01-03")
    later_ids = cluster.search_ids(search | {"limit": 10, "cursor": page["cursor"]})
    assert later_ids == {"memo-1", "memo-2"}


def test_phrase_finds_a_compound_with_a_soft_hyphen(cluster):
    cluster.put_document("memo", "all third\u00adparty claims")
    for query in ["third-party", '"third-party claims"', "third-party w/3 claims", "third-par*"]:
        assert cluster.search_ids(query) == {"memo"}


@pytest.mark.parametrize("query", ['"trade secret~"', "*:*", "amount:-5..5"])
def test_hold_and_wall_with_a_form_of_searches_are_refused(cluster, query):
    cluster.put_document("memo", "trade secrets", ["amount:3"])
    assert cluster.search_ids(query) == {"memo"}
    for method, path, body in [
        ("POST", "/v1/holds", {"name": "secrets", "query": query}),
        ("PUT", "/v1/walls/secrets", {"deny": [query], "everyone": True}),
    ]:
        assert cluster.send_request(method, path, body).status_code == 400


@pytest.mark.parametrize(
    ("label", "query"),
    [
        ("signed:2003-05", "signed:2000..2005"),
        ("date:2003-05", "date:2003"),
        ("date:2003", "date:2000.."),
    ],
)
def test_range_finds_a_label_that_names_a_month_or_a_year(cluster, label, query):
    cluster.put_document("memo", "lease", [label])
    name = label.partition(":")[0]
    assert cluster.search_ids(f'"{name}":2000..') == {"memo"}
    assert cluster.search_ids(query) == {"memo"}
    api_key = cluster.create_api_key("associate", "--scope=read")
    closed_query = query + "2005" * query.endswith("..")
    cluster.run_cli("wall", "set", "period", f"--deny={closed_query}", "--person=associate")
    assert not cluster.search_ids("lease", api_key=api_key)
    assert cluster.get_status_code("GET", "/v1/documents/memo", api_key=api_key) == 404
    cluster.run_cli("hold", "create", "period", query)
    assert cluster.get_status_code("DELETE", "/v1/documents/memo") == 409


def test_explanation_does_not_reveal_the_label_of_a_walled_archive(start_cluster):
    cluster = start_cluster(settings=SMALL_SEGMENTS)
    cluster.import_documents(
        {"id": f"d{index}", "keywords": [], "text": f"lease w{index % 60} x{index % 7}"}
        for index in range(300)
    )
    labels = [f"custodian:person{index}" for index in range(16)]
    for index, label in enumerate(labels):
        content = io.BytesIO()
        with zipfile.ZipFile(content, "w") as archive:
            archive.writestr("memo.txt", f"memo {index}")
        cluster.upload_file(f"{index}.zip", content.getvalue())
        cluster.run_cli("label", f"{index}.zip", f"--add={label}")
    cluster.run_cli("label", "--query=memo", "--add=matter:merger")
    cluster.run_cli("compact")
    api_key = cluster.run_cli("api-key", "create", "walled", "--scope=read", "--deny=matter:merger")
    for label in labels:
        search = {"query": f"{label} lease", "explain": True}
        reply = cluster.request_json("POST", "/v1/search", search, api_key=api_key.strip())
        assert reply["unmatched_terms"] == [label]


@known_bug("stored-file-matches-at-cut-passage")
def test_negated_proximity_ignores_an_unmarked_passage(cluster):
    # An import stores the text as an earlier release extracted it.
    text = "this notice is privileged and has no main- tenance\x1eprivileged and has no maintenance"
    file = {"name": "a.pdf", "media_type": "application/pdf", "content_base64": "eA=="}
    cluster.import_documents(
        [{"id": "a", "keywords": [], "file": file | {"extracted": {"text": text}}}]
    )
    assert cluster.search_ids("maintenance") == {"a"}
    query = 'privileged NOT w/5 "this notice"'
    plan = cluster.request_json("POST", "/v1/delete-by-query", {"query": query, "dry_run": True})
    assert plan["ids"] == []
    check_behavior(not cluster.search_ids(query), "the copy of the passage matches")


@pytest.mark.parametrize(
    ("query", "deleted_ids", "excluded_ids"),
    [
        ("bo?", ["box"], ["boss"]),
        ("b??", ["box"], ["boss"]),
        ('"the bo?"', ["box"], ["boss"]),
        ("bot~1", ["box"], ["boss"]),
        ("the -bo?", ["lease"], []),
    ],
)
def test_delete_by_query_never_reads_two_letters_as_one(cluster, query, deleted_ids, excluded_ids):
    words = {"box", "boss", "lease"}
    for word in words:
        cluster.put_document(word, f"the {word}")
    assert cluster.search_ids(query) == {*deleted_ids, *excluded_ids}
    reply = cluster.request_json("POST", "/v1/delete-by-query", {"query": query, "dry_run": True})
    assert (reply["ids"], reply["excluded_ids"]) == (deleted_ids, excluded_ids)
    cluster.request_json("POST", "/v1/delete-by-query", {"query": query, "expected_count": 1})
    assert cluster.search_ids("the") == words - set(deleted_ids)


def test_many_prefixes_match_alike_in_the_tail_and_in_a_run_without_a_segment(cluster):
    texts = ["Smithson smithy", "smyth", "sm00h", "smith-jones", "smit", "smooth", "asmith", "smh"]
    for index, text in enumerate(texts):
        cluster.put_document(str(index), f"a {text} zone")
    for _ in range(2):
        assert cluster.search_ids("sm??h*") == {"0", "1", "2", "3"}
        assert cluster.search_ids("sm??h* smi* -smiths*") == {"3"}
        assert cluster.search_ids('smit* -sm??h* "a smit"') == {"4"}
        cluster.run_cli("compact")
