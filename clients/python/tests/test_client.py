"""The client against a real cluster."""

import zipfile
from pathlib import Path
from typing import Any

import pytest

from sealdex import Client, Delete, FacetValue, Put, SealdexError, Search
from sealdex._audit import iter_audit_records


@pytest.mark.parametrize("document_id", ["memo", "a/b c?d#e%2F+é", "..", "x/content"])
def test_document_round_trip(client: Client, document_id: str) -> None:
    client.put_document(document_id, ["client:acme"], "Café lease")
    document = client.get_document(document_id)
    assert document is not None
    assert (document.id, document.keywords, document.kind) == (document_id, ["client:acme"], "text")
    assert client.get_content(document_id) == "Café lease".encode()
    assert client.search_documents(["CLIENT:ACME", "cafe\u0301"]).ids == [document_id]

    client.delete_document(document_id)
    assert client.get_document(document_id) is None
    with pytest.raises(SealdexError, match="not_found"):
        client.get_content(document_id)


def test_alternatives_exclusions_and_paging(client: Client) -> None:
    client.apply_batch(Put(str(year), ["paged", f"year:{year}"]) for year in range(2000, 2007))
    result = client.search_documents(any_of=[["year:2001", "year:2002"]], exclude=["year:2002"])
    assert result.ids == ["2001"]
    assert sorted(client.search_documents(query="year:2005..2010").ids) == ["2005", "2006"]

    first = client.search_documents(["paged"], limit=4)
    second = client.search_documents(["paged"], limit=4, cursor=first.cursor)
    assert (first.count, len(first.ids), second.cursor) == (7, 4, None)
    assert sorted(first.ids + second.ids) == [str(year) for year in range(2000, 2007)]


def test_ranked_hits_and_facets(client: Client, tmp_path: Path) -> None:
    path = tmp_path / "notice.eml"
    path.write_text("From: a@firm.example\nTo: b@firm.example\nSubject: Easement\n\nAn easement.")
    client.upload_file("notice", path, ["deal:x"])
    client.put_document("deed", ["deal:x", "date:2001-05-01"], "word " * 200 + "easement")
    result = client.search_documents(
        query="easement deal:*",
        sort="relevance",
        include=["metadata", "excerpts"],
        facets=["deal", "date.year"],
        list_fields=True,
    )
    assert result.hits is not None
    notice, deed = result.hits
    assert (notice.name, notice.subject, notice.labels) == ("notice.eml", "Easement", ["deal:x"])
    assert (notice.senders, notice.recipients) == (["a@firm.example"], ["b@firm.example"])
    assert (notice.score or 0) > (deed.score or 0) > 0
    assert deed.excerpts[0][1:] == ["easement", ""]
    assert result.facets == {"deal": [FacetValue("x", 2)], "date.year": [FacetValue("2001", 1)]}
    assert result.fields == {"deal": 2, "date": 1, "date.month": 1, "date.year": 1}
    [counted] = client.search_many([Search(query="deal:*", facets=["deal"], facet_limit=1)])
    assert counted.facets == {"deal": [FacetValue("x", 2)]}
    assert client.search_documents(["easements"], stemming=True, language="english").count == 2


def test_phrases_sorting_and_explanations(client: Client) -> None:
    client.put_document("older", ["date:2001-05-01"], "Liquidated damages")
    client.put_document("newer", ["date:2002-05-01"], "liquidated\ndamages")
    result = client.search_documents(query='"liquidated damages"', sort="date", count=False)
    assert (result.ids, result.count) == (["newer", "older"], None)
    result = client.search_documents(query="liquidat* zebra", explain=True)
    assert result.unmatched_terms == ["zebra"]
    result = client.search_documents(query="liquidatd damages", explain=True)
    assert result.suggested_query == "liquidated damages"
    assert client.search_documents(query="liquidatd~1 damages").count == 2


def test_search_many_returns_results_in_order(client: Client) -> None:
    client.apply_batch([Put("many-1", ["many", "odd"]), Put("many-2", ["many"])])
    results = client.search_many([Search(["many"], limit=0), Search(query="many -odd")])
    assert [(result.count, result.ids) for result in results] == [(2, []), (1, ["many-2"])]


def test_invalid_batch_changes_nothing(client: Client) -> None:
    client.put_document("retained", ["atomic"])
    with pytest.raises(SealdexError, match="256"):
        client.apply_batch([Delete("retained"), Put("oversized", ["k" * 257])])
    assert client.search_documents(["atomic"]).ids == ["retained"]


def test_upload_reports_words_and_warnings(client: Client, tmp_path: Path) -> None:
    path = tmp_path / "page.html"
    path.write_text("<p>Arbitration <b>clause</b></p>")
    upload = client.upload_file("page", path, ["type:html", "uploaded"])
    assert (upload.word_count, upload.warning) == (2, None)
    assert client.search_documents(["arbitration", "type:html", "uploaded"]).ids == ["page"]

    path.write_bytes(bytes(range(256)))
    assert "no text" in str(client.upload_file("page", path).warning)
    assert client.get_content("page") == bytes(range(256))


def test_members_of_an_archive_are_documents(client: Client, tmp_path: Path) -> None:
    with zipfile.ZipFile(tmp_path / "exhibits.zip", "w") as archive:
        archive.writestr("a.txt", "rebate")
        archive.writestr("b.txt", "privileged rebate")
    assert client.upload_file("exhibits", tmp_path / "exhibits.zip").member_count == 2
    result = client.search_documents(exclude=["privileged"], container_id="exhibits")
    assert result.ids == ["exhibits!/a.txt"]
    member, container = client.get_document("exhibits!/a.txt"), client.get_document("exhibits")
    assert member is not None and member.container_id == "exhibits"
    assert container is not None and container.container == "complete"
    with pytest.raises(SealdexError, match="not that of a container"):
        client.release_container(member.id)
    client.delete_document("exhibits")
    assert client.get_document(member.id) is None


def test_settings_come_from_the_environment(
    cluster: dict[str, Any], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SEALDEX_URL", cluster["url"] + "/")
    monkeypatch.setenv("SEALDEX_API_KEY", cluster["api_key"] + "\n")
    with Client() as client:
        assert len(client.get_status()["servers"]) == 3
    with Client(api_key="wrong") as client, pytest.raises(SealdexError, match="unauthorized"):
        client.get_status()


def test_string_is_not_a_keyword_list(client: Client) -> None:
    with pytest.raises(TypeError, match="list of keywords"):
        client.search_documents("lease")


def test_conditions_labels_holds_and_changes_by_query(client: Client, tmp_path: Path) -> None:
    client.put_document("record", ["matter:7"], "minutes", if_none_match="*")
    document = client.get_document("record")
    assert document is not None
    client.change_labels("record", ["reviewed"], if_match=document.etag)
    with pytest.raises(SealdexError, match="precondition_failed"):
        client.delete_document("record", if_match=document.etag)
    assert client.update_by_query("matter:7", ["closed"], ["reviewed"]) == 1

    client.export_by_query("closed -reviewed", tmp_path / "export.zip")
    assert zipfile.ZipFile(tmp_path / "export.zip").read("files/000001-record.txt") == b"minutes"

    assert [client.create_hold("audit 1/2", "matter:7")] == client.list_holds()
    with pytest.raises(SealdexError, match="on_hold"):
        client.delete_by_query("closed", 1)
    client.release_hold("audit 1/2")
    with pytest.raises(SealdexError, match="closed OR open"):
        client.delete_by_query("closed or open", 1)
    assert client.update_by_query("closed", ["kept"], dry_run=True) == 1
    assert client.delete_by_query("closed and not kept", dry_run=True) == 1
    assert client.delete_by_query("closed", 1) == 1

    job = client.list_jobs()[0]
    assert (job.kind, job.status, job.document_count) == ("delete_by_query", "finished", 1)
    assert client.cancel_job(job.id) == job
    with pytest.raises(SealdexError, match="not_found"):
        client.cancel_job(0)


def test_background_jobs(client: Client) -> None:
    job = client.wait_for_job(client.start_verification().id)
    assert job.result is not None
    assert job.result["problems"] == []
    for start_job in (client.start_backup, client.start_restore):
        with pytest.raises(SealdexError, match='lacks "nas"'):
            start_job("nas", "sunday")


def test_audit_log(client: Client) -> None:
    client.set_audit_retention(None)
    records = list(client.read_audit_log(since="2020-01-01"))
    assert records[-1]["target"] == {"days": None}
    summary = b'{"summary":{"complete":false,"problems":[{"gateway":"a","message":"lost"}]}}'
    for lines, cause in (([summary], "gateway a: lost"), ([b'{"time":""}'], "no summary")):
        with pytest.raises(SealdexError, match=cause):
            list(iter_audit_records(lines))


def test_upgrade(client: Client) -> None:
    client.finalize_upgrade()
    status = client.get_upgrade_status()
    assert {item["latest_version"] for item in status["processes"]} == {status["cluster_version"]}


def test_time_zone(client: Client) -> None:
    client.set_time_zone("europe/berlin")
    assert client.get_time_zone() == "Europe/Berlin"
    with pytest.raises(SealdexError, match="IANA"):
        client.set_time_zone("Berlin")
    client.set_time_zone("UTC")


def test_directory_rules(client: Client) -> None:
    rule_id = client.create_directory_rule("host:/drive", ["Team:X"], "{client}")
    expected = {"directory": "host:/drive/", "keywords": ["team:x"], "path_labels": "{client}"}
    assert client.list_directory_rules() == [{"id": rule_id, **expected}]
    client.remove_directory_rule(rule_id)
    assert client.list_directory_rules() == []


def test_key_rotation_needs_a_next_key(client: Client) -> None:
    with pytest.raises(SealdexError, match="invalid_input"):
        client.start_key_rotation()
    assert client.get_status()["master_key"]["epoch"] == 0


def test_healthy_cluster_has_no_loss_to_accept(client: Client) -> None:
    assert client.get_status()["waiting_servers"] == []
    accepted = client.accept_loss()
    assert (accepted["servers"], accepted["heads_discarded"]) == ([], False)


def test_text_says_whether_it_is_truncated(client: Client) -> None:
    for text, is_truncated in [("A short text.", False), ("A long text. " * 400_000, True)]:
        client.put_document("readable", text=text)
        assert client.get_text("readable").truncated == is_truncated
    client.delete_document("readable")
