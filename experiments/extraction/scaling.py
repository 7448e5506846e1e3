"""Time `sealdex extract` on one text in every format, at one and at ten times its size.

It also reports the share of the text's five-word phrases that the extracted text contains.
Needs LibreOffice, pdftoppm and tesseract.
"""

import argparse
import html
import re
import resource
import shlex
import subprocess
import zipfile
from collections.abc import Iterator
from email.message import EmailMessage
from pathlib import Path

from PIL import Image

SMALL_WORD_COUNT = 5_000
PHRASE_WORDS = 5
LINES_PER_SLIDE = 5
REPEAT_COUNT = 3
NAMESPACES = " ".join(
    f'xmlns:{prefix}="urn:oasis:names:tc:opendocument:xmlns:{name}:1.0"'
    for prefix, name in [("office", "office"), ("text", "text"), ("draw", "drawing")]
)


def convert_file(source: Path, *extensions: str) -> Iterator[Path]:
    profile = f"-env:UserInstallation={(source.parent.parent / 'profile').resolve().as_uri()}"
    for extension in extensions:
        target = source.with_suffix(f".{extension}")
        if not target.exists():
            options = ["--headless", "--convert-to", extension, "--outdir", str(source.parent)]
            subprocess.run(["soffice", profile, *options, source], check=True, capture_output=True)
        yield target


def build_message(body: str) -> str:
    message = EmailMessage()
    message["From"] = "sender@firm.example"
    message.set_content(body, cte="quoted-printable")
    return message.as_string()


def build_slides(lines: list[str]) -> str:
    pages = "".join(
        "<draw:page><draw:frame><draw:text-box>"
        + "".join(
            f"<text:p>{html.escape(line)}</text:p>"
            for line in lines[start : start + LINES_PER_SLIDE]
        )
        + "</draw:text-box></draw:frame></draw:page>"
        for start in range(0, len(lines), LINES_PER_SLIDE)
    )
    return (
        f'<?xml version="1.0"?><office:document {NAMESPACES} '
        'office:mimetype="application/vnd.oasis.opendocument.presentation">'
        f"<office:body><office:presentation>{pages}</office:presentation></office:body>"
        "</office:document>"
    )


def write_files(lines: list[str], directory: Path) -> Iterator[Path]:
    def write_text(extension: str, text: str) -> Path:
        path = directory / f"text.{extension}"
        path.write_text(text)
        return path

    directory.mkdir(parents=True, exist_ok=True)
    plain_text = write_text("txt", "\n".join(lines))
    yield plain_text
    yield write_text("html", "".join(f"<p>{html.escape(line)}</p>" for line in lines))
    yield write_text("eml", build_message("\n".join(lines)))
    separator = "From - Thu Aug  1 22:00:00 2002\n"
    yield write_text("mbox", "".join(separator + build_message(line) for line in lines))
    yield from convert_file(plain_text, "pdf", "docx", "doc", "rtf", "odt")
    rows = "\n".join('"' + line.replace('"', '""') + '"' for line in lines)
    yield from convert_file(write_text("csv", rows), "xlsx", "xls", "ods")
    yield from convert_file(write_text("fodp", build_slides(lines)), "pptx", "ppt", "odp")
    with zipfile.ZipFile(directory / "text.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        for index, line in enumerate(lines):
            archive.writestr(f"{index}.txt", line)
    yield directory / "text.zip"
    yield write_scan(directory / "text.pdf")


def write_scan(source: Path) -> Path:
    target = source.with_suffix(".scan")
    if not target.exists():
        subprocess.run(["pdftoppm", "-mono", "-r", "300", source, target], check=True)
        first, *others = map(Image.open, sorted(source.parent.glob("*.pbm")))
        first.save(target, "PDF", save_all=True, append_images=others, resolution=300)
    return target


def list_phrases(text: str) -> set[tuple[str, ...]]:
    words = re.findall(r"[a-z0-9]+", text.lower())
    return {tuple(words[end - PHRASE_WORDS : end]) for end in range(PHRASE_WORDS, len(words) + 1)}


def measure_extraction(command: list[str], path: Path) -> tuple[float, str]:
    """Return the processor seconds of all processes, and the text."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    text = subprocess.run([*command, path], check=True, capture_output=True, text=True).stdout
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime, text


def read_lines(directory: Path, word_count: int) -> Iterator[str]:
    for path in sorted(directory.rglob("*.txt")):
        for words in filter(None, map(str.split, path.read_text().splitlines())):
            yield " ".join(words)
            word_count -= len(words)
            if word_count <= 0:
                return


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("text_directory", type=Path, help="text files that supply the words")
    parser.add_argument("output_directory", type=Path, help="where the generated files are kept")
    parser.add_argument("--command", default="sealdex extract --all")
    arguments = parser.parse_args()
    command = shlex.split(arguments.command)
    print("| Format | Words | KiB | CPU ms | Phrases found |\n|---|--:|--:|--:|--:|")
    for word_count in [SMALL_WORD_COUNT, 10 * SMALL_WORD_COUNT]:
        lines = list(read_lines(arguments.text_directory, word_count))
        expected = {phrase for line in lines for phrase in list_phrases(line)}
        for path in write_files(lines, arguments.output_directory / str(word_count)):
            repeat_count = 1 if path.suffix == ".scan" else REPEAT_COUNT
            seconds, text = min(measure_extraction(command, path) for _ in range(repeat_count))
            recall = len(expected & list_phrases(text)) / len(expected)
            size = f"{word_count:,} | {path.stat().st_size >> 10:,}"
            print(
                f"| {path.suffix[1:]} | {size} | {seconds * 1000:,.0f} | {recall:.2%} |", flush=True
            )


if __name__ == "__main__":
    main()
