"""Measure the word recall of a text extractor against reference extractors, by format.

The extractor is a command that takes a path, prints the text, and writes warnings to stderr.
"""

import argparse
import email
import email.policy
import mailbox
import re
import shlex
import subprocess
import tempfile
import unicodedata
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import extract_msg
from bs4 import BeautifulSoup

TIMEOUT_SECONDS = 300
MAX_SILENT_LOSS = 0.01
# Every sheet, in UTF-8, with cells as they are displayed.
CSV_FILTER = "csv:Text - txt - csv (StarCalc):9,34,76,1,,0,false,true,true,false,false,-1"
IDEOGRAPHS = "\u3040-\u30ff\u3400-\u9fff"
# Shorter words are mostly page and list numbers, which a renderer generates.
WORD_PATTERN = re.compile(rf"[{IDEOGRAPHS}]|[^\W_{IDEOGRAPHS}]{{3,}}")


@dataclass
class FileResult:
    path: Path
    expected: set[str]
    missing: set[str]
    warning: str

    def has_silent_loss(self) -> bool:
        return not self.warning and len(self.missing) > MAX_SILENT_LOSS * len(self.expected)


def run_command(*arguments: str | Path) -> tuple[str, str]:
    try:
        result = subprocess.run(
            arguments, capture_output=True, timeout=TIMEOUT_SECONDS, check=False
        )
    except subprocess.TimeoutExpired:
        return "", "timeout"
    return result.stdout.decode(errors="replace"), result.stderr.decode(errors="replace")


def split_words(text: str) -> set[str]:
    visible = "".join(character for character in text if unicodedata.category(character) != "Cf")
    return set(WORD_PATTERN.findall(unicodedata.normalize("NFKC", visible).casefold()))


def get_format(path: Path) -> str:
    return path.suffix.lower().lstrip(".") or "eml"


def read_with_libreoffice(path: Path, output_format: str) -> str:
    with tempfile.TemporaryDirectory() as directory:
        profile = f"-env:UserInstallation=file://{directory}/profile"
        options = ["--headless", "--convert-to", output_format, "--outdir", directory]
        run_command("soffice", profile, *options, path)
        sheets = [sheet.read_text(errors="replace") for sheet in Path(directory).glob("*.csv")]
        return "\n".join(sheets + [read_reference(pdf) for pdf in Path(directory).glob("*.pdf")])


def read_html(markup: str | bytes) -> str:
    soup = BeautifulSoup(markup, "html.parser")
    for element in soup.find_all(["a", "b", "em", "font", "i", "span", "strong", "u"]):
        element.unwrap()
    soup.smooth()
    return str(soup.get_text(" "))


def read_message(content: bytes) -> str:
    message = email.message_from_bytes(content, policy=email.policy.default)
    texts = [str(message.get(name, "")) for name in ("subject", "from", "to", "cc")]
    for part in message.walk():
        if part.get_content_type() == "text/html":
            texts.append(read_html(part.get_content()))
        elif part.get_content_type() == "text/plain":
            texts.append(part.get_content())
    return "\n".join(texts)


def read_reference(path: Path) -> str:
    match get_format(path):
        case "pdf":
            return run_command("pdftotext", path, "-")[0]
        case "doc" | "docx" | "rtf" | "odt" | "ppt" | "pptx" | "odp":
            return read_with_libreoffice(path, "pdf")
        case "xls" | "xlsx" | "ods":
            return read_with_libreoffice(path, CSV_FILTER)
        case "html":
            return read_html(path.read_bytes())
        case "eml" | "mhtml":
            return read_message(path.read_bytes())
        case "emlx":
            length, _, content = path.read_bytes().partition(b"\n")
            return read_message(content[: int(length)])
        case "mbox":
            messages = mailbox.mbox(path)
            return "\n".join(read_message(messages.get_bytes(key)) for key in messages.iterkeys())
        case "msg":
            item = extract_msg.openMsg(str(path), strict=False)
            names = ("subject", "sender", "to", "cc", "body")
            return "\n".join(getattr(item, name, None) or "" for name in names)
        case _:
            return path.read_text(errors="replace")


def compare_file(path: Path, command: list[str], cache_directory: Path) -> FileResult:
    cache_path = cache_directory / f"{path.parent.name}-{path.name}.txt"
    if not cache_path.exists():
        try:
            reference = read_reference(path)
        except Exception as error:  # Some test files are damaged on purpose.
            print(f"no reference for {path}: {error!r}")
            reference = ""
        cache_path.write_text(reference, errors="replace")
    expected = split_words(cache_path.read_text())
    text, warning = run_command(*command, path)
    return FileResult(path, expected, expected - split_words(text), warning.strip())


def print_report(results: list[FileResult], is_verbose: bool) -> None:
    results_by_format: dict[str, list[FileResult]] = defaultdict(list)
    for result in results:
        results_by_format[get_format(result.path)].append(result)
        if result.has_silent_loss() or (is_verbose and result.warning):
            counts = f"{len(result.missing)} of {len(result.expected)} missing"
            examples = " ".join(word[:30] for word in sorted(result.missing)[:8])
            print(f"{result.path.name}: {counts}: {examples} {result.warning[:160]}")
    print("| Format | Files | Words | Recall | With a warning | Silent loss over 1% |")
    print("|---|--:|--:|--:|--:|--:|")
    for name, group in [*sorted(results_by_format.items()), ("all", results)]:
        word_count = sum(len(result.expected) for result in group)
        recall = 1 - sum(len(result.missing) for result in group) / max(word_count, 1)
        warning_count = sum(bool(result.warning) for result in group)
        loss_count = sum(result.has_silent_loss() for result in group)
        cells = [name, len(group), f"{word_count:,}", f"{recall:.2%}", warning_count, loss_count]
        print("|", " | ".join(map(str, cells)), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the files to extract")
    parser.add_argument("--cache", type=Path, required=True, help="directory of reference texts")
    parser.add_argument(
        "--command", default="sealdex extract --all", help="the extractor under test"
    )
    parser.add_argument("--formats", nargs="*", help="extensions to include (default: all)")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--verbose", action="store_true", help="also list files with a warning")
    arguments = parser.parse_args()
    arguments.cache.mkdir(parents=True, exist_ok=True)
    paths = [
        path
        for path in sorted(arguments.directory.rglob("*"))
        if path.is_file() and (not arguments.formats or get_format(path) in arguments.formats)
    ]
    command = shlex.split(arguments.command)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(lambda path: compare_file(path, command, arguments.cache), paths))
    print_report(results, arguments.verbose)


if __name__ == "__main__":
    main()
