"""Creates the fixture whose terms reindexing changes, with the binary of commit fab3d6f:
create_reindexing_fixture.py BINARY OUTPUT.tar.xz"""

import base64
import json
from pathlib import Path

from create_fixture import (
    ALTERNATIVE_MESSAGE,
    Processes,
    create_fixture,
    run_command,
    start_gateway,
)

GATEWAY_PORT = 9840
SCAN = b"From: scanner@example.com\nDate: 01 Jan 2024 10:00:00 +0000\n\nA letter\n"
DOCUMENTS = [
    {"id": "cites", "keywords": ["client:acme"], "text": "See 15 U. S. C. 78"},
    {"id": "exempt", "keywords": ["client:acme"], "text": "See 15 USC 78"},
    {"id": "walled", "keywords": ["client:café"], "text": "A menu"},
    {
        "id": "scan.eml",
        "keywords": ["client:beta"],
        "file": {
            "name": "scan.eml",
            "media_type": "message/rfc822",
            "words": [],
            "extracted": {
                "text": "A handwritten letter",
                "fields": {"dates": [{"unix_seconds": 900_000_000, "utc_offset_seconds": 0}]},
            },
            "content_base64": base64.b64encode(SCAN).decode(),
        },
    },
]


def store_documents(processes: Processes) -> None:
    processes.append(start_gateway(is_indexing=True))
    run_command("import", "-", stdin="\n".join(map(json.dumps, DOCUMENTS)))
    Path("invoice.eml").write_text(ALTERNATIVE_MESSAGE)
    run_command("add", "invoice.eml")
    key = run_command("api-key", "create", "walled", "--scope=write", "--deny=client:cafe")
    Path("walled.key").write_text(key)
    run_command("hold", "create", "exclusion", "client:acme NOT USC")
    run_command("hold", "create", "date", "client:beta date:1998")
    # The run is too small for a segment.
    run_command("compact")
    run_command("backup", "cluster.backup")
    run_command("export", "export.jsonl")
    print(run_command("status"))


if __name__ == "__main__":
    create_fixture(GATEWAY_PORT, store_documents)
