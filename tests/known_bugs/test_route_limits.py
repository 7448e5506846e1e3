"""Every route gets its largest requests concurrently, from a gateway under a memory cap.

The stored documents are large too, because a request of a few bytes can name one of them.
"""

import base64
import contextlib
import http.client
import json
import os
import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest
from harness import MIB, check_behavior, encode_lines, update_gateway_settings

BUDGET_BYTES = 256 * MIB
# The program's own pages and the allocator's slack are outside the budget.
MAX_RESIDENT_BYTES = BUDGET_BYTES + 128 * MIB
# The limits of one user's administrative requests and transfers.
REQUEST_COUNT, TRANSFER_COUNT = 64, 8
REFUSALS = {413, 429}

LEDGER_TEXT = " ".join(f"q{index:x}z" for index in range(150_000))
LONG_TEXT = "lease " * 500_000
LONG_LABELS = [f"note:{index:04}" + "y" * 240 for index in range(4000)]
SHORT_STRINGS = ["a"] * 200_000
LABELED_DOCUMENT_COUNT = 800


@dataclass
class Load:
    """Concurrent requests. `{}` in `path` is the index of each, and `body` may be a function of it.

    Each gets `status` or a refusal. If all refuse each other, one alone must get `status`.
    """

    path: str = ""
    body: object = None
    status: int = 200
    count: int = REQUEST_COUNT
    is_walled: bool = False
    headers: dict = None


# A body at the size limit that is refused after it was parsed, for routes that change the cluster.
OVERSIZED_FIELD = Load(body={"unknown": SHORT_STRINGS}, status=400, count=16)
SMALL = Load(count=16)
ABSENT = Load(status=404, count=16)
LEDGER = "/v1/documents/ledger"
FIELD_TESTS = " OR ".join(f"absent{index}:*" for index in range(4))


def build_text_file(index):
    content = base64.b64encode(b"lease " * 10_000).decode()
    name = f"{index}.txt"
    return {"id": name, "file_name": name, "source": f"host:/{name}", "content_base64": content}


def assign_load(operations, load):
    return {operation: [load] for operation in operations}


# A group runs in this order on one cluster. Equal changes would be retries of each other.
LOADS = {
    "reads": {
        "get_document": [Load(LEDGER)],
        "get_document_actions": [Load(LEDGER + "/actions", is_walled=True, count=32)],
        "get_content": [Load(LEDGER + "/content")],
        "get_text": [Load(LEDGER + "/text", {"query": "q1z", "excerpt_only": True}, count=16)],
        "find_readable_documents": [Load(body={"ids": ["ledger"] * 32}, is_walled=True)],
        "search_documents": [
            Load(body={"query": "q1z", "include": ["metadata"]}),
            Load(body={"query": "recent", "sort": "date", "facets": ["client"]}),
            Load(body={"query": "recent", "labels": LONG_LABELS}, count=8),
        ],
        "search_many": [Load(body={"searches": [{"query": FIELD_TESTS}] * 256}, count=2)],
        "report_terms": [
            Load(body={"terms": [f"word{index}*" for index in range(100)]}, count=8),
            Load(body={"terms": ["recent"], "group_by": "client"}, count=2),
        ],
        "check_labels": [Load(body={"typed": LONG_LABELS}, count=16)],
        "get_import_buckets": [Load(body={"ids": SHORT_STRINGS}, count=16)],
        "save_search": [
            Load("/v1/saved-searches/s{}", {"query": "recent", "max_matches": 100_000})
        ],
        "list_saved_searches": [SMALL],
        "list_new_matches": [Load("/v1/saved-searches/kept/new-matches", {})],
        "mark_matches_seen": [OVERSIZED_FIELD],
        "remove_saved_search": [Load("/v1/saved-searches/kept", count=1), ABSENT],
    },
    "updates": {
        "put_document": [
            Load(LEDGER, {"text": "lease"}, 412, headers={"If-None-Match": "*"}),
            Load("/v1/documents/table{}", {"text": LONG_TEXT}, count=16),
        ],
        "delete_document": [Load(LEDGER, status=412, headers={"If-Match": '"0"'})],
        "release_container": [Load(LEDGER + "/release", status=400, count=TRANSFER_COUNT)],
        "apply_batch": [
            Load(body={"operations": [{"op": "delete", "id": "sealed"}]}, status=409),
            Load(
                body=lambda index: {
                    "operations": [{"op": "put", "id": f"a{index}", "keywords": SHORT_STRINGS}]
                },
                count=16,
            ),
        ],
        "update_by_query": [
            Load(body={"query": "recent", "add_keywords": LONG_LABELS}, status=413, count=2),
            Load(
                body=lambda index: {"query": "q1z", "add_keywords": [f"set:{index}"]},
                count=TRANSFER_COUNT,
            ),
        ],
        "delete_by_query": [Load(body={"query": "q1z", "dry_run": True}, count=TRANSFER_COUNT)],
        "add_text_files": [Load(body=lambda index: {"files": [build_text_file(index)]}, count=16)],
        "import_documents": [
            Load(
                body=lambda index: encode_lines([{"id": f"b{index}", "text": LONG_TEXT}]),
                count=TRANSFER_COUNT,
            )
        ],
        # This fills the tail.
        "patch_document": [Load(LEDGER, lambda index: {"add_keywords": [f"tag:{index}"]})],
    },
    "transfers": {
        "export_by_query": [
            Load(body={"query": "set:labeled"}, count=TRANSFER_COUNT),
            Load(
                body={
                    "query": "set:labeled",
                    "concordance": {"bates_prefix": "A", "fields": ["note"]},
                },
                count=TRANSFER_COUNT,
            ),
            Load(body={"query": "set:tables"}, count=TRANSFER_COUNT),
        ],
        "export_documents": [Load(count=TRANSFER_COUNT)],
        "create_backup": [Load(count=TRANSFER_COUNT)],
        "create_incremental_backup": [Load(body=bytes(MIB), status=400, count=TRANSFER_COUNT)],
        "restore_backup": [Load(body=bytes(MIB), status=400, count=TRANSFER_COUNT)],
        "read_audit_log": [Load(count=TRANSFER_COUNT)],
        "verify_cluster": [Load(count=2)],
        "start_verification": [Load(count=2)],
    },
    "administration": {
        "put_wall": [Load("/v1/walls/w{}", {"deny": LONG_LABELS, "people": ["x"]}, count=2)],
        "put_group": [Load("/v1/groups/g{}", {"grant": LONG_LABELS, "scope": "read"}, count=8)],
        "create_api_key": [
            Load(
                body=lambda index: {"name": f"k{index}", "scope": "read", "require": LONG_LABELS},
                count=4,
            )
        ],
        "create_hold": [Load(body=lambda index: {"name": f"h{index}", "query": "q1z"}, count=16)],
        "create_directory_rule": [
            Load(
                body=lambda index: {"directory": f"host:/{index}/", "keywords": LONG_LABELS[:100]},
                count=8,
            )
        ],
        "find_directory_labels": [Load(body={"labels": LONG_LABELS}, count=2)],
        "put_drive": [Load(body={"aliases": LONG_LABELS}, status=413, count=16)],
        "find_drives": [Load(body={"names": LONG_LABELS}, count=16)],
        "list_file_entries": [Load(body={"prefix": [], "limit": 1000}, count=16)],
        **assign_load(
            (
                *("list_walls", "list_groups", "list_api_keys", "list_people", "list_holds"),
                *("list_directory_rules", "list_drives", "list_jobs", "get_identity"),
            ),
            Load(),
        ),
        **assign_load(
            (
                *("find_file_entries", "commit_file_entries", "start_backup"),
                *("start_restore", "put_audit_retention", "put_time_zone", "add_node"),
                *("set_node_zone", "put_sign_on"),
            ),
            OVERSIZED_FIELD,
        ),
        **assign_load(
            (
                *("get_health", "get_metrics", "get_status", "get_audit_retention"),
                *("get_time_zone", "get_upgrade_status", "finalize_upgrade", "compact_cluster"),
                *("get_sign_on_availability", "sign_out", "accept_loss"),
            ),
            SMALL,
        ),
        **assign_load(
            (
                *(
                    "get_job",
                    "cancel_job",
                    "remove_directory_rule",
                    "release_hold",
                    "remove_sign_on",
                ),
                *("revoke_api_key", "remove_group", "remove_wall", "get_sign_on"),
                *("sign_out_person", "start_sign_in", "finish_sign_in"),
            ),
            ABSENT,
        ),
        **assign_load(
            ("remove_node", "revoke_gateway", "start_key_rotation"), Load(status=400, count=4)
        ),
    },
}


def list_routes(cluster):
    """Return the method and the path of each operation."""
    paths = cluster.request_json("GET", "/openapi.json")["paths"]
    return {
        operation["operationId"]: (method.upper(), path.format(id=99, name=99, number=99))
        for path, operations in paths.items()
        for method, operation in operations.items()
    }


def store_documents(cluster, group):
    """Store large records under the default budget, and then lower it."""
    text = "q1z q2z" if group == "administration" else LEDGER_TEXT
    documents = [{"id": "ledger", "text": text}]
    documents.append({"id": "sealed", "text": text.replace("q", "r"), "keywords": ["held"]})
    if group == "transfers":
        labels = ["set:labeled", *LONG_LABELS[:400]]
        documents += [
            {"id": f"l{index}", "keywords": labels} for index in range(LABELED_DOCUMENT_COUNT)
        ]
        documents += [
            {"id": f"t{index}", "text": LEDGER_TEXT, "keywords": ["set:tables"]}
            for index in range(8)
        ]
    cluster.import_documents(documents)
    cluster.request_json("POST", "/v1/holds", {"name": "held", "query": "held r1z"})
    wall = {"deny": ['"q2z q1z"'], "people": ["walled"]}
    cluster.request_json("PUT", "/v1/walls/phrase", wall)
    # Merges have their own share and their own tests.
    settings = {"memory_budget_bytes": BUDGET_BYTES, "indexer": {"enabled": False}}
    update_gateway_settings(Path(cluster.gateway["command"][2]), settings)
    cluster.restart_process(cluster.gateway)
    cluster.wait_until_ready()
    puts = [
        {
            "op": "put",
            "id": f"d{index}",
            "text": f"recent word{index}",
            "keywords": [f"client:{index % 100}"],
        }
        for index in range(2000)
    ]
    cluster.request_json("POST", "/v1/batch", {"operations": puts})
    cluster.request_json("PUT", "/v1/saved-searches/kept", {"query": "recent"})


@contextlib.contextmanager
def cap_memory(process_id):
    """Kill the process above `MAX_RESIDENT_BYTES`, like a cgroup. Yield a list with its peak."""
    process, is_finished, peak_bytes = psutil.Process(process_id), threading.Event(), [0]

    def watch_process():
        while not is_finished.wait(0.005) and peak_bytes[0] <= MAX_RESIDENT_BYTES:
            peak_bytes[0] = max(peak_bytes[0], process.memory_info().rss)
        if peak_bytes[0] > MAX_RESIDENT_BYTES:
            os.kill(process_id, signal.SIGKILL)

    thread = threading.Thread(target=watch_process)
    thread.start()
    try:
        yield peak_bytes
    finally:
        is_finished.set()
        thread.join()


def send_load(cluster, method, path, load, api_key):
    """Return the number of requests with each status. That of a broken response is 0."""
    headers = {"Authorization": f"Bearer {api_key}", **(load.headers or {})}
    barrier = threading.Barrier(load.count)

    def encode_body(body):
        return json.dumps(body).encode() if isinstance(body, dict) else body

    shared_body = encode_body(load.body)

    def send_request(index):
        body = encode_body(load.body(index)) if callable(load.body) else shared_body
        connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc, timeout=180)
        with (
            contextlib.closing(connection),
            contextlib.suppress(OSError, http.client.HTTPException),
        ):
            barrier.wait()
            connection.request(method, (load.path or path).format(index), body, headers)
            response = connection.getresponse()
            if response.status >= 500:
                print(response.read())
            while response.read(MIB):
                pass
            return response.status
        return 0

    with ThreadPoolExecutor(load.count) as executor:
        return Counter(executor.map(send_request, range(load.count)))


def test_every_route_has_a_load(start_cluster):
    operations = [operation for group in LOADS.values() for operation in group]
    assert sorted(operations) == sorted(list_routes(start_cluster(1)))


@pytest.mark.parametrize("group", LOADS)
def test_concurrent_requests_at_their_limits_stay_within_the_memory_cap(start_cluster, group):
    cluster = start_cluster(1, options=["--gateway-threads=4"])
    walled_key = cluster.create_api_key("walled", "--scope=write")
    store_documents(cluster, group)
    routes = list_routes(cluster)
    for operation, loads in LOADS[group].items():
        for load in loads:
            api_key = walled_key if load.is_walled else cluster.api_key
            with cap_memory(cluster.gateway["pid"]) as peak_bytes:
                statuses = send_load(cluster, *routes[operation], load, api_key)
                if load.status not in statuses:
                    alone = replace(load, count=1)
                    statuses += send_load(cluster, *routes[operation], alone, api_key)
            outcome = f"{operation}: {peak_bytes[0] // MIB} MiB, statuses {dict(statuses)}"
            print(outcome)
            check_behavior(peak_bytes[0] <= MAX_RESIDENT_BYTES, outcome)
            check_behavior(set(statuses) - (REFUSALS - {load.status}) == {load.status}, outcome)


def test_seals_of_many_versions_of_a_large_record_stay_within_the_memory_cap(start_cluster):
    settings = {"memory_budget_bytes": BUDGET_BYTES}
    cluster = start_cluster(1, options=["--gateway-threads=4"], settings=settings)
    cluster.put_document("ledger", LEDGER_TEXT[: len(LEDGER_TEXT) // 2])
    load = Load(LEDGER, lambda index: {"add_keywords": [f"tag:{index}"]}, count=256)
    with cap_memory(cluster.gateway["pid"]) as peak_bytes:
        statuses = send_load(cluster, "PATCH", LEDGER, load, cluster.api_key)
    check_behavior(peak_bytes[0] <= MAX_RESIDENT_BYTES, peak_bytes[0] // MIB)
    assert set(statuses) <= {200, 429}
    assert len(cluster.get_labels("ledger")) == statuses[200] > 0
