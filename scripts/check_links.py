#!/usr/bin/env python3
"""Checks the relative links of Markdown files, and the paths of pages in other files.

Also checks that the page of known issues links to every open bug.
"""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

KNOWN_ISSUES_PATH = "docs/known-issues.md"
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?![a-z]+:)([^)\s]+)\)")
PAGE_PATH = re.compile(r"(?<![\w/.-])(?:docs|journal)/[a-z0-9/.-]+\.md(?:#[\w-]+)?")


def list_anchors(page: Path) -> set[str]:
    headings = HEADING.findall(CODE_BLOCK.sub("", page.read_text()))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_valid_link(file: Path, base_directory: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = base_directory / path if path else file
    if not target.exists():
        return False
    return not anchor or target.suffix != ".md" or anchor in list_anchors(target)


def find_broken_links(root: Path, file: Path) -> Iterator[str]:
    text = file.read_text(errors="replace")
    if file.suffix == ".md":
        prose = CODE_SPAN.sub("", CODE_BLOCK.sub("", text))
        base_directory, links = file.parent, RELATIVE_LINK.findall(prose)
    else:
        base_directory, links = root, PAGE_PATH.findall(text)
    for link in links:
        if not is_valid_link(file, base_directory, link):
            yield f"{file.relative_to(root)}: the target of {link} does not exist"


def find_unlisted_bugs(root: Path) -> Iterator[str]:
    known_issues = (root / KNOWN_ISSUES_PATH).read_text()
    for bug in sorted(root.glob("journal/bugs/open/*.md")):
        if f"{bug.relative_to(root)})" not in known_issues:
            yield f"{KNOWN_ISSUES_PATH}: no link leads to {bug.relative_to(root)}"


def main() -> int:
    root = Path(__file__).resolve().parent.parent
    command = ["git", "grep", "-lzIF", "-e", "](", "-e", ".md"]
    names = subprocess.check_output(command, cwd=root, text=True).split("\0")[:-1]
    errors = [error for name in names for error in find_broken_links(root, root / name)]
    errors += find_unlisted_bugs(root)
    for error in errors:
        print(error, file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
