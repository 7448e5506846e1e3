"""Families and the report on search terms."""

import csv
import io
import zipfile
from email.message import EmailMessage
from pathlib import Path

from sealdex import Client, HitCounts


def test_family_is_reported_labelled_and_exported(client: Client, tmp_path: Path) -> None:
    message = EmailMessage()
    message["From"] = "ann@a.example"
    message.set_content("cover")
    message.add_attachment("rebate", filename="prices.txt")
    (tmp_path / "a.eml").write_bytes(message.as_bytes())
    client.upload_file("a.eml", tmp_path / "a.eml", ["custodian:ann"], expand_attachments=True)

    report = client.report_terms(["reb?te", "a or b"], query="custodian:ann", group_by="custodian")
    assert report.terms[0].counts == HitCounts(2, 1, 1, 2, {"ann": HitCounts(2, 1, 1, 2)})
    assert report.terms[1].counts is None
    assert "a OR b" in str(report.terms[1].error)
    assert report.total == report.terms[0].counts

    result = client.search_documents(["rebate"], include_family=True, include=["metadata"], limit=9)
    parent_id = min(result.ids)
    links = {(hit.family_id, hit.parent_id) for hit in result.hits or []}
    assert links == {(parent_id, None), (parent_id, parent_id)}
    assert client.update_by_query("rebate", ["tag:hot"], include_family=True) == 2
    client.export_by_query("rebate", tmp_path / "a.zip", include_family=True)
    manifest = zipfile.ZipFile(tmp_path / "a.zip").read("manifest.csv").decode("utf-8-sig")
    assert [row["parent_id"] for row in csv.DictReader(io.StringIO(manifest))] == ["", parent_id]
