"""Runs the example of docs/guides/review.md, and compares it with a script that reads the mail."""

import csv
import email.policy
import io
import mailbox
import os
import random
import re
import shlex
import subprocess
import zipfile
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from email.message import EmailMessage
from pathlib import Path
from typing import Any

from sealdex import Client

GUIDE_PATH = Path(__file__).parents[3] / "docs/guides/review.md"
CUSTODIANS = ["ann", "bob", "eve"]
WORDS = ["rebate", "rebote", "prices", "lease", *(f"word{index}" for index in range(16))]
TERMS: dict[str, Callable[[list[str]], bool]] = {
    "reb?te": lambda words: any(re.fullmatch("reb.te", word) for word in words),
    "lease NOT prices": lambda words: "lease" in words and "prices" not in words,
    "prices NOT w/2 rebate": lambda words: any(
        word == "prices" and "rebate" not in words[max(index - 2, 0) : index + 3]
        for index, word in enumerate(words)
    ),
}


@dataclass
class Family:
    """The words of a message and of each attachment, and who has a copy."""

    texts: list[list[str]]
    custodians: set[str] = field(default_factory=set)


def write_mailboxes(directory: Path) -> None:
    """Give each message to some custodians, each copy with transport headers of its own."""
    generator = random.Random(48)
    contents = dict.fromkeys(CUSTODIANS, b"")
    for number in range(60):
        message = EmailMessage()
        message["From"], message["To"], message["Subject"] = "a@a.example", "b@b.example", "memo"
        message["Date"] = f"{1 + number % 28} Mar 2031 10:00:00 +0000"
        message["Message-ID"] = f"<{number}@a.example>"
        message.set_content(" ".join(generator.choices(WORDS, k=5)))
        for index in range(generator.choice([0, 0, 1, 3])):
            text = generator.choice(["lease rebate", " ".join(generator.choices(WORDS, k=5))])
            message.add_attachment(text, filename=f"file{index}.txt")
        for copy_index, name in enumerate(generator.choices(CUSTODIANS, k=1 + number % 4)):
            transport = f"Delivered-To: {name}@b.example\nReceived: by host{copy_index}\n"
            envelope = "From a@a.example Tue Mar  4 10:00:00 2031\n"
            contents[name] += (envelope + transport).encode() + message.as_bytes() + b"\n"
    for name, content in contents.items():
        (directory / name).mkdir(parents=True)
        (directory / name / "archive.mbox").write_bytes(content)


def read_families(directory: Path, custodians: list[str]) -> list[Family]:
    families: dict[str, Family] = {}
    for name in custodians:
        box = mailbox.mbox(directory / name / "archive.mbox")
        for key in box.iterkeys():
            message = email.message_from_bytes(box.get_bytes(key), policy=email.policy.default)
            parts = [part for part in message.walk() if not part.is_multipart()]
            family = Family([part.get_content().split() for part in parts])
            families.setdefault(str(message["Message-ID"]), family).custodians.add(name)
        box.close()
    return list(families.values())


def count_hits(families: list[Family], term: str) -> list[int]:
    """Return the columns of a report, from `documents` to `hits_with_families`."""
    counts = [0, 0, 0, 0]
    for family in families:
        matches = [[name for name, test in TERMS.items() if test(text)] for text in family.texts]
        hits = [names for names in matches if term in names or (names and term == "(Any term)")]
        added = [len(matches), len(hits), sum(len(names) == 1 for names in hits)]
        added.append(len(matches) if hits else 0)
        counts = [old + new for old, new in zip(counts, added, strict=True)]
    return counts


def test_documented_example_has_the_counts_of_an_independent_script(
    client: Client, cluster: dict[str, Any], tmp_path: Path
) -> None:
    write_mailboxes(tmp_path / "mail")
    (tmp_path / "terms.txt").write_text("\n".join(TERMS))
    variables = {"SEALDEX_URL": cluster["url"], "SEALDEX_API_KEY": cluster["api_key"]}
    example = GUIDE_PATH.read_text().split("```sh\n")[1].split("```")[0].replace("\\\n", "")
    outputs = {}
    for line in example.splitlines():
        _, *arguments = shlex.split(line)
        command = [os.environ["SEALDEX_BIN"], *arguments]
        result = subprocess.run(
            command, cwd=tmp_path, env=os.environ | variables, capture_output=True
        )
        assert result.returncode == 0, result.stderr
        outputs[arguments[0]] = result.stdout.decode("utf-8-sig")

    families = read_families(tmp_path / "mail", CUSTODIANS)
    groups = {name: [own for own in families if name in own.custodians] for name in CUSTODIANS}
    expected_rows = [
        [term, name, *map(str, count_hits(members, term)), ""]
        for term in [*TERMS, "(Any term)"]
        for name, members in {"(All)": families, **groups}.items()
    ]
    assert list(csv.reader(io.StringIO(outputs["report"])))[1:] == expected_rows

    load_file = (tmp_path / "production/loadfile.dat").read_text("utf-8-sig")
    produced = defaultdict(list)
    for row in csv.DictReader(io.StringIO(load_file), delimiter="\x14", quotechar="þ"):
        native = (tmp_path / "production" / row["NATIVELINK"].replace("\\", "/")).read_bytes()
        if row["FILENAME"].endswith(".eml"):
            body = email.message_from_bytes(native, policy=email.policy.default).get_body()
            assert body is not None
            native = body.get_content().encode()
        produced[row["BEGATTACH"] or row["BEGBATES"]].append(
            (native.decode().split(), row["CUSTODIAN"])
        )
    expected_families = [
        [(text, "; ".join(sorted(family.custodians))) for text in family.texts]
        for family in families
        if any(map(TERMS["reb?te"], family.texts))
    ]
    assert 10 < len(expected_families) < len(families)
    assert sorted(produced.values()) == sorted(expected_families)

    api_key = client.access.create_api_key("walled", deny=["custodian:ann"])
    expected_custodians = sorted(
        sorted(family.custodians)
        for family in read_families(tmp_path / "mail", ["bob", "eve"])
        for text in family.texts
        if "lease" in text
    )
    with Client(cluster["gateways"][1]["url"], api_key) as walled:
        found = walled.search_documents(["lease"], deduplicate=True, include=["metadata"])
        assert found.count == len(expected_custodians) < len(walled.search_documents(["lease"]).ids)
        total = walled.report_terms(["lease"], deduplicate=True).total
        assert total.hits == len(expected_custodians)
        walled.export_by_query("lease", tmp_path / "a.zip", deduplicate=True)
    manifest = zipfile.ZipFile(tmp_path / "a.zip").read("manifest.csv").decode("utf-8-sig")
    rows = {row["id"]: row for row in csv.DictReader(io.StringIO(manifest))}
    assert sorted(row["custodians"].split() for row in rows.values()) == expected_custodians
    assert sorted(rows) == sorted(found.ids)
    assert {
        group.id: (group.duplicate_ids, group.custodians)
        for group in (found.duplicates or {}).values()
    } == {
        row["id"]: (row["duplicate_ids"].split("\n"), row["custodians"].split())
        for row in rows.values()
        if row["duplicate_ids"]
    }


def test_message_file_equals_its_copy_in_a_mailbox_and_files_equal_by_bytes(client: Client) -> None:
    message = b"From: a@a.example\nDate: 4 Mar 2031 10:00 +0000\nSubject: memo\n\nzebra\n"
    envelope = b"From a@a.example Tue Mar  4 10:00:00 2031\nReceived: by b.example\n"
    files = {
        "a.eml": message.replace(b"\n", b"\r\n"),
        "b.mbox": envelope + message + b"\n" + envelope + message.replace(b"memo", b"note"),
        "c.txt": b"zebra",
        "d.md": b"zebra",
        "e.txt": b"zebra\n",
    }
    for name, content in files.items():
        client.upload_bytes(name, content, [f"custodian:{name[0]}"], file_name=name)
    found = client.search_documents(["zebra"], deduplicate=True)
    assert found.count == 4
    actual = {group.id: group.custodians for group in (found.duplicates or {}).values()}
    assert actual == {"a.eml": ["a", "b"], "c.txt": ["c", "d"]}


def test_family_comes_from_the_copy_that_matches_whole(client: Client) -> None:
    message = EmailMessage()
    message["From"], message["Message-ID"] = "a@a.example", "<whole@a.example>"
    message.set_content("giraffe cover")
    message.add_attachment("giraffe prices", filename="prices.txt")
    for name in ["x", "y"]:
        content, labels = message.as_bytes(), [f"custodian:{name}"]
        client.upload_bytes(name, content, labels, file_name="a.eml", expand_attachments=True)
    expected_ids = sorted(client.search_documents(["giraffe", "custodian:y"]).ids)
    for omitted in ["cover", "prices"]:
        query = f'giraffe NOT (custodian:x AND "giraffe {omitted}")'
        assert len(client.search_documents(query=query).ids) == 3
        assert sorted(client.search_documents(query=query, deduplicate=True).ids) == expected_ids
