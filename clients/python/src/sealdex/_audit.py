"""The reply of `GET /v1/audit`."""

import json
from collections.abc import Iterable, Iterator
from typing import IO, Any

from sealdex._types import SealdexError

PAGE_RECORD_COUNT = 1000


def iter_audit_pages(file: IO[bytes]) -> Iterator[list[dict[str, Any]]]:
    """Like `iter_audit_records`, in lists, so that a switch between threads serves many records."""
    file.seek(0)
    page = []
    try:
        for record in iter_audit_records(file):
            page.append(record)
            if len(page) == PAGE_RECORD_COUNT:
                yield page
                page = []
    except SealdexError:
        yield page
        raise
    yield page


def iter_audit_records(lines: Iterable[bytes]) -> Iterator[dict[str, Any]]:
    """Yield the records in `lines`, and raise unless their summary says that they are complete."""
    causes = ["its download has no summary"]
    for line in lines:
        try:
            record = json.loads(line)
        except ValueError:
            break
        summary = record.get("summary")
        if summary is None:
            yield record
        elif summary["complete"]:
            return
        else:
            causes = ["gateway {gateway}: {message}".format(**item) for item in summary["problems"]]
    message = f"the audit log is incomplete: {'; '.join(causes)}"
    raise SealdexError("incomplete_audit_log", message)
