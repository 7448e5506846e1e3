"""Files whose text is indexed wrongly."""

import gzip
import io
import shutil
import zipfile
from pathlib import Path

import pytest
from harness import MIB, check_behavior, known_bug

INPUT_DIRECTORY = Path(__file__).with_name("inputs")
# Each expectation lists the correct values of (is_found, has_warning).
FOUND = {(True, False), (True, True)}
NOT_FOUND = {(False, False), (False, True)}
FOUND_OR_WARNING = FOUND | {(False, True)}


def build_case(name, file_name, query, expected, build_content=None):
    """The content is that of `file_name` in inputs/, unless `build_content` returns it."""
    arguments = file_name, build_content or (INPUT_DIRECTORY / file_name).read_bytes
    return pytest.param(*arguments, query, expected, marks=known_bug(name), id=file_name)


def build_archive(members):
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        for name, content in members.items():
            archive.writestr(name, content)
    return output.getvalue()


def build_truncated_docx():
    namespace = "http://schemas.openxmlformats.org/wordprocessingml/2006/main"
    xml = f'<w:document xmlns:w="{namespace}"><w:body><w:p><w:r><w:t>договор</w:t></w:r></w:p>'
    part = f"{xml}<w:p><w:r><w:t>ü".encode()[:-1]
    return build_archive({"[Content_Types].xml": "<Types/>", "word/document.xml": part})


def build_archive_with_oversized_member():
    words = "".join(f"w{index}\n" for index in range(1_000_000)).encode()
    log = gzip.compress(words + b" " * (256 * MIB), 1)
    return build_archive({"big.log.gz": log, "memo.txt": "brackwater"})


def build_corrupt_pdf():
    """Change one byte of a compressed stream, whose checksum then fails."""
    return (INPUT_DIRECTORY / "footnote-asterisk.pdf").read_bytes().replace(b"^CF7=", b"^CFA=")


CASES = [
    build_case(
        "pdf-pattern-picture-unread", "background-chromium.pdf", "brackwater", FOUND_OR_WARNING
    ),
    build_case(
        "pdf-outlined-text-unread", "outlined-watermark.pdf", "privileged", FOUND_OR_WARNING
    ),
    build_case("pdf-outlined-text-unread", "outlined-letterhead.pdf", "harrow", FOUND_OR_WARNING),
    build_case("pdf-rotated-stamp-misread", "stamp-sideways.pdf", "brackwater", FOUND_OR_WARNING),
    build_case("pdf-unmapped-glyph", "unmapped-fi.pdf", "confidential", FOUND_OR_WARNING),
    build_case("pdf-date-lost", "date-without-prefix.pdf", "date:2031-03-04", FOUND_OR_WARNING),
    build_case("pdf-date-lost", "date-with-hyphens.pdf", "date:2031-03-04", FOUND_OR_WARNING),
    build_case("pdf-date-lost", "date-only-in-xmp.pdf", "date:2031-03-04", FOUND),
    build_case("scan-footer-breaks-phrase", "scan-with-footer.pdf", '"quiet enjoyment"', FOUND),
    build_case("scan-footer-breaks-phrase", "transcript.txt", '"purchase agreement"', FOUND),
    build_case(
        "pdf-phrase-spans-footnote",
        "footnote-asterisk.pdf",
        '"defendant was not liable"',
        NOT_FOUND,
    ),
    build_case(
        "pdf-phrase-spans-footnote",
        "footnote-continued.pdf",
        '"defendant was not liable"',
        NOT_FOUND,
    ),
    build_case(
        "picture-content-skips-ocr", "white-on-transparent.pptx", "brackwater", FOUND_OR_WARNING
    ),
    build_case("picture-content-skips-ocr", "second-frame.gif", "brackwater", FOUND_OR_WARNING),
    build_case("picture-content-skips-ocr", "embedded-picture.svg", "brackwater", FOUND_OR_WARNING),
    build_case("markdown-entities-undecoded", "entity-space.md", '"force majeure"', FOUND),
    build_case(
        "pdf-page-break-in-quotation", "quotation-in-11-points.pdf", '"quiet enjoyment"', FOUND
    ),
    build_case(
        "pdf-page-break-in-quotation", "alternating-headers.pdf", '"quiet enjoyment"', FOUND
    ),
    build_case("truncated-utf8-misdecoded", "cut.docx", "договор", FOUND, build_truncated_docx),
    build_case("truncated-utf8-misdecoded", "cut.txt", "cafã", NOT_FOUND, lambda: b"a caf\xc3"),
    build_case(
        "oversized-member-exhausts-word-limit",
        "logs.zip",
        "brackwater",
        FOUND,
        build_archive_with_oversized_member,
    ),
    build_case(
        "corrupt-bytes-change-words",
        "corrupt.pdf",
        "performance",
        FOUND_OR_WARNING,
        build_corrupt_pdf,
    ),
    build_case(
        "undeclared-encoding-misread",
        "legacy.txt",
        "įmonė",
        FOUND_OR_WARNING,
        lambda: "Tai yra įmonė".encode("cp1257"),
    ),
    build_case(
        "color-codes-join-words",
        "build.log",
        "brackwater",
        FOUND,
        lambda: b"Status: \x1b[32mbrackwater\x1b[0m is ready\n",
    ),
    build_case(
        "unusual-text-misread",
        "optional-hyphen.txt",
        "agreement",
        FOUND,
        lambda: b"the agree\x1fment is signed",
    ),
]


@pytest.mark.parametrize(("file_name", "build_content", "query", "expected"), CASES)
def test_file_matches_as_displayed(cluster, file_name, build_content, query, expected):
    assert shutil.which("tesseract")
    # A neutral name keeps the words of `file_name` from matching `query`.
    cluster.upload_file(f"input{Path(file_name).suffix}", build_content())
    actual = bool(cluster.search_ids(query)), bool(cluster.search_ids("has:warning"))
    check_behavior(actual in expected, f"(is_found, has_warning) is {actual}")
