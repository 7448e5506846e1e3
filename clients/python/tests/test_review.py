"""Families and the report on search terms."""

import csv
import hashlib
import io
import zipfile
from email.message import EmailMessage
from pathlib import Path

import pytest

from sealdex import Client, HitCounts, SealdexError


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
    assert sorted(client.search_documents(family_id=parent_id).ids) == sorted(result.ids)
    links = {(hit.family_id, hit.parent_id) for hit in result.hits or []}
    assert links == {(parent_id, None), (parent_id, parent_id)}
    assert client.update_by_query("rebate", ["tag:hot"], include_family=True) == 2
    client.export_by_query("rebate", tmp_path / "a.zip", include_family=True)
    manifest = zipfile.ZipFile(tmp_path / "a.zip").read("manifest.csv").decode("utf-8-sig")
    assert [row["parent_id"] for row in csv.DictReader(io.StringIO(manifest))] == ["", parent_id]


def build_message(subject: str, body: str) -> EmailMessage:
    message = EmailMessage()
    message["From"], message["To"], message["Cc"] = "ann@a.example", "b@b.example", "c@c.example"
    message["Subject"], message["Date"] = subject, "Tue, 4 Mar 2031 10:00:00 +0000"
    message.set_content(body)
    return message


def test_production_has_family_ranges_and_only_named_labels(client: Client, tmp_path: Path) -> None:
    forwarded = build_message("Prices", "forwarded")
    forwarded.add_attachment("rebate", filename="prices.txt")
    message = build_message("=1+1 þór\x14", "cover")
    message.add_attachment(forwarded, filename="fwd.eml")
    message.add_attachment("advice", filename="counsel.txt")
    message.add_attachment("menu", filename="fwd.eml 2")
    (tmp_path / "inner.eml").write_bytes(message.as_bytes())
    labels = ["matter:p1", "custodian:bob", "custodian:eve", "note:damaging"]
    client.upload_file("inner.eml", tmp_path / "inner.eml", labels, expand_attachments=True)
    client.put_document("memo", ["matter:p1"], "lease")
    client.put_document("stub", ["matter:p1"])

    path = tmp_path / "production.zip"
    client.export_production("matter:p1 -advice", path, "AB-", bates_start=7, fields=["Custodian"])
    archive = zipfile.ZipFile(path)
    lines = io.StringIO(archive.read("loadfile.dat").decode("utf-8-sig"), newline="")
    rows = list(csv.DictReader(lines, delimiter="\x14", quotechar="þ", strict=True))
    columns = ["BEGBATES", "BEGATTACH", "ENDATTACH", "PARENTBATES"]
    assert [[row[name][-2:] for name in columns] for row in rows] == [
        ["07", "07", "10", ""],
        ["08", "07", "10", "07"],
        ["09", "07", "10", "08"],
        ["10", "07", "10", "07"],
        ["11", "", "", ""],
        ["12", "", "", ""],
    ]
    columns = ["ENDBATES", "DOCDATE", "TO", "CC", "SUBJECT", "CUSTODIAN"]
    expected = ["AB-00000007", "2031-03-04", "b@b.example", "c@c.example", "=1+1 þór", "bob; eve"]
    assert [rows[0][name].strip() for name in columns] == expected
    assert (rows[2]["FILENAME"], rows[5]["NATIVELINK"]) == ("prices.txt", "")
    for row, word in zip(rows, ["cover", "forwarded", "rebate", "menu", "lease"], strict=False):
        native = archive.read(row["NATIVELINK"].replace("\\", "/"))
        assert hashlib.sha256(native).hexdigest() == row["SHA256"]
        assert word in archive.read(row["TEXTLINK"].replace("\\", "/")).decode()
    assert len(archive.namelist()) == 11
    assert not any(word in path.read_bytes() for word in [b"advice", b"damaging", b"memo"])

    with pytest.raises(SealdexError, match="bates_prefix"):
        client.export_production("matter:p1", path, "../AB")


@pytest.mark.parametrize("expands_attachments", [False, True])
def test_production_states_each_messages_own_headers(
    client: Client, tmp_path: Path, expands_attachments: bool
) -> None:
    attached = build_message("Prices", "attached")
    attached.replace_header("From", "eve@e.example")
    attached.replace_header("Cc", "b@b.example")
    attached["Bcc"] = "informant@e.example"
    label = f"matter:headers-{expands_attachments}"
    message = build_message("Re: the 'Acme' deal, -5%", label)
    message["Delivered-To"] = "blind@b.example"
    message.add_attachment(attached, filename="attached.eml")
    message.add_attachment("menu", filename="menu.txt")
    client.upload_bytes(
        f"{label}.eml", message.as_bytes(), [label], expand_attachments=expands_attachments
    )
    client.export_production(label, tmp_path / "production.zip", "A")
    with zipfile.ZipFile(tmp_path / "production.zip") as archive:
        lines = archive.read("loadfile.dat").decode("utf-8-sig").splitlines()
    names = ["FROM", "TO", "CC", "BCC", "SUBJECT"]
    rows = csv.DictReader(lines, delimiter="\x14", quotechar="þ")
    sources = [message, attached, message] if expands_attachments else [message]
    assert [[row[name] for name in names] for row in rows] == [
        [source.get(name, "") for name in names] for source in sources
    ]
