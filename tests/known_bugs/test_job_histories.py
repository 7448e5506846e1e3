"""No retry, later batch or late attempt of a job undoes an acknowledged write."""

import contextlib
import http.client
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from harness import BINARY, check_behavior, encode_lines, known_bug, wait_until


def list_jobs(cluster):
    return cluster.request_json("GET", "/v1/jobs")["jobs"]


@contextlib.contextmanager
def run_piped_import(cluster, *options, api_key=None):
    """Yield once the import has begun. Its last line has the ID `erased`."""
    variables = os.environ | cluster.build_variables()
    variables["SEALDEX_API_KEY"] = api_key or cluster.api_key
    command = [BINARY, "import", "-", *options]
    child = cluster.spawn_child(command, env=variables, stdin=subprocess.PIPE)
    child.stdin.write(encode_lines({"id": f"d{n}", "text": "lease " * 2000} for n in range(800)))
    child.stdin.flush()
    assert wait_until(lambda: list_jobs(cluster))
    yield
    child.communicate(encode_lines([{"id": "erased", "text": "imported"}]), timeout=180)
    assert child.returncode == 0


def test_later_batch_of_an_import_keeps_a_delete(start_cluster):
    cluster = start_cluster(1)
    cluster.put_document("erased", "original")
    with run_piped_import(cluster, "--batch-mib=2"):
        cluster.request_json("DELETE", "/v1/documents/erased")
    assert cluster.get_labels("erased") is None
    assert len(list_jobs(cluster)) > 1


def test_retry_after_a_definite_error_keeps_a_delete(start_cluster):
    cluster = start_cluster(1)
    cluster.put_document("erased", "original")
    api_key = cluster.create_api_key("importer", "--scope=write")
    headers = {"Idempotency-Key": "import", "Authorization": f"Bearer {api_key}"}
    body = encode_lines([{"id": "erased", "text": "imported"}])
    with send_import_without_end(cluster, body, headers) as send_end:
        cluster.request_json("DELETE", "/v1/documents/erased")
        # The first wall changes what every writer may do.
        cluster.run_cli("wall", "set", "other", "--deny=client:omega", "--person=other")
        assert send_end() == 503
    cluster.request_json("POST", "/v1/import", body, headers=headers)
    assert cluster.get_labels("erased") is None


@contextlib.contextmanager
def send_import_without_end(cluster, body, headers):
    """Yield a function that sends the rest of `body`, and returns the status."""

    def send_end():
        connection.send(body[-5:])
        return connection.getresponse().status

    connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc, timeout=180)
    with contextlib.closing(connection):
        headers = headers | {"Content-Length": str(len(body))}
        connection.request("POST", "/v1/import", body[:-5], headers)
        assert wait_until(lambda: list_jobs(cluster))
        yield send_end


@pytest.mark.parametrize("is_by_query", [False, True])
@pytest.mark.parametrize("label", ["matter:7", "matter:8"])
def test_import_keeps_a_delete_that_could_have_removed_its_version(
    cluster, walled_key, is_by_query, label
):
    cluster.put_document("erased", "first version", ["client:beta", "matter:7"])
    cluster.put_document("walled", "first version", ["client:beta", "matter:7"])
    lines = [
        {"id": "erased", "keywords": ["client:beta", label], "text": "second version"},
        {"id": "walled", "keywords": ["client:acme"], "text": "second version"},
    ]
    headers = {"Authorization": f"Bearer {cluster.api_key}"}
    with send_import_without_end(cluster, encode_lines(lines), headers) as send_end:
        if is_by_query:
            body = {"query": "client:beta", "expected_count": 2}
            cluster.request_json("POST", "/v1/delete-by-query", body)
        else:
            for line in lines:
                cluster.request_json("DELETE", f"/v1/documents/{line['id']}", api_key=walled_key)
        assert send_end() == 200
    assert cluster.get_labels("walled") == ["client:acme"]
    check_behavior(cluster.get_labels("erased") is None, "the deleted document has returned")


@known_bug("import-undoes-restricted-delete")
@pytest.mark.parametrize("query", ["matter:7 OR matter:8", "version"])
def test_import_keeps_a_delete_whose_query_matches_its_version_otherwise(cluster, query):
    cluster.put_document("erased", "first version", ["matter:7"])
    lines = [{"id": "erased", "keywords": ["matter:8"], "text": "second version"}]
    headers = {"Authorization": f"Bearer {cluster.api_key}"}
    with send_import_without_end(cluster, encode_lines(lines), headers) as send_end:
        cluster.request_json("POST", "/v1/delete-by-query", {"query": query, "expected_count": 1})
        assert send_end() == 200
    check_behavior(cluster.get_labels("erased") is None, "the deleted document has returned")


def test_stalled_jobs_without_a_key_undo_no_later_write(start_cluster):
    cluster = start_cluster(1, 2)
    cluster.put_document("draft", "first version", ["matter:7"])
    requests = [
        ("/v1/delete-by-query", {"query": "matter:7", "expected_count": 1}),
        ("/v1/import?atomic=true", encode_lines([{"id": "letter", "text": "late"}])),
    ]
    paused_id = cluster.gateways[1]["pid"]
    os.kill(paused_id, signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        attempts = [
            executor.submit(cluster.get_status_code, "POST", *request, gateway_index=1)
            for request in requests
        ]
        time.sleep(2)
        cluster.put_document("draft", "second version", ["matter:7"])
        cluster.request_json("DELETE", "/v1/documents/letter")
        os.kill(paused_id, signal.SIGCONT)
    assert [attempt.result() for attempt in attempts] == [503, 503]
    assert [cluster.get_labels("draft"), cluster.get_labels("letter")] == [["matter:7"], None]
