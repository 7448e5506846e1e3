"""Walls, sign-on, and what servers learn."""

import os
import signal
import time
from pathlib import Path

import httpx
import psutil
import pytest
from harness import SMALL_SEGMENTS, check_behavior, has_exited, known_bug, wait_until, write_file
from mock_provider import MockProvider


@pytest.fixture
def browser(cluster):
    """One cookie jar for all tabs."""
    with httpx.Client(base_url=cluster.url, timeout=60, trust_env=False) as client:
        yield client


def sign_in(browser):
    """Return the bearer token, or None if the gateway refuses the sign-in."""
    response = browser.get("/v1/sign-on/start")
    for _ in range(2):
        response = browser.get(response.headers["Location"])
    return response.headers.get("Location", "").partition("#token=")[2] or None


def check_sign_out(cluster, browser, token, other_token):
    assert token and other_token
    browser.post("/v1/sign-out", headers={"Authorization": f"Bearer {token}"}).raise_for_status()
    status = cluster.get_status_code("POST", "/v1/search", {"query": "lease"}, other_token)
    check_behavior(status == 401, f"the token of the other tab gets {status}")


def create_walled_key(cluster):
    api_key = cluster.create_api_key("associate", "--scope=write")
    cluster.run_cli("wall", "set", "conflict", "--deny=client:acme", "--person=associate")
    cluster.put_document("hidden", "secret", ["client:acme"])
    return api_key


def import_labeled_documents(cluster, value_count=20, document_count=5000):
    cluster.import_documents(
        {"id": f"{index:05}", "keywords": [f"f{i}:{index % value_count:05}" for i in range(20)]}
        for index in range(document_count)
    )


def test_sign_out_ends_a_tab_whose_sign_in_overlapped(cluster, browser):
    provider, other_tokens = MockProvider(cluster), []

    def sign_in_other_tab():
        provider.on_token_request = lambda: None
        other_tokens.append(sign_in(browser))

    provider.on_token_request = sign_in_other_tab
    check_sign_out(cluster, browser, sign_in(browser), *other_tokens)


@pytest.mark.parametrize("other_count", [4, 10])
def test_sign_out_ends_a_tab_from_before_other_people(cluster, browser, other_count):
    provider, tokens = MockProvider(cluster), []
    for name in ["ann", *(f"person{index}" for index in range(other_count)), "ann"]:
        provider.select_person(name)
        tokens.append(sign_in(browser))
    assert cluster.get_status_code("POST", "/v1/search", {"query": "lease"}, tokens[-2]) == 200
    check_sign_out(cluster, browser, tokens[-1], tokens[0])
    check_sign_out(cluster, browser, sign_in(browser), tokens[-2])


def test_isolated_gateway_refuses_import_buckets_to_a_revoked_key(start_cluster):
    cluster = start_cluster(3, 2)
    api_key = cluster.create_api_key("importer", "--scope=write")
    request = "POST", "/v1/import/buckets", {"ids": ["lease"]}, api_key, 1
    cluster.request_json(*request)
    os.kill(cluster.gateways[1]["pid"], signal.SIGSTOP)
    time.sleep(3)
    cluster.run_cli("api-key", "revoke", "importer", url=cluster.url)
    for server in cluster.servers:
        cluster.kill_process(server)
    os.kill(cluster.gateways[1]["pid"], signal.SIGCONT)
    check_behavior(cluster.get_status_code(*request) != 200, "the revoked key gets 200")


@known_bug("delete-and-put-removes-walled-label")
def test_writer_cannot_remove_a_walled_label_in_two_requests(cluster):
    walled_key = create_walled_key(cluster)
    writer_key = cluster.create_api_key("partner", "--scope=write")
    cluster.send_request("DELETE", "/v1/documents/hidden", api_key=writer_key)
    cluster.send_request("PUT", "/v1/documents/hidden", {"text": "secret"}, writer_key)
    check_behavior(not cluster.search_ids("secret", api_key=walled_key), "the wall is passed")


@known_bug("refusal-reveals-hidden-id")
@pytest.mark.parametrize(("method", "body"), [("DELETE", None), ("PUT", {"text": "lease"})])
def test_update_does_not_reveal_that_a_hidden_id_exists(cluster, method, body):
    api_key = create_walled_key(cluster)
    statuses = [
        cluster.get_status_code(method, f"/v1/documents/{document_id}", body, api_key)
        for document_id in ["hidden", "unknown"]
    ]
    check_behavior(statuses[0] == statuses[1], statuses)


def test_servers_do_not_see_whether_an_import_replaces_a_document(cluster):
    import_labeled_documents(cluster, 1000, 60_000)
    assert cluster.search_ids("f0:00000")
    time.sleep(2)

    def count_reply_bytes():
        return sum(server["search_reply_bytes"] for server in cluster.get_status()["servers"])

    def is_searched_by_import(document_id):
        byte_count = count_reply_bytes()
        cluster.run_cli(
            "import", write_file(cluster.directory / "line", f'{{"id": "{document_id}"}}')
        )
        return count_reply_bytes() > byte_count

    observations = [is_searched_by_import(document_id) for document_id in ["new", "00000"]]
    check_behavior(observations[0] == observations[1], observations)


def test_servers_do_not_see_whether_a_delete_hit_a_document(start_cluster):
    cluster = start_cluster(settings=SMALL_SEGMENTS)
    import_labeled_documents(cluster)
    cluster.run_cli("compact")

    def is_segment_replaced_by_delete(document_id):
        segments = cluster.list_files("segment")
        assert segments
        cluster.request_json("DELETE", f"/v1/documents/{document_id}")
        cluster.run_cli("compact")
        return not segments <= cluster.list_files("segment")

    observations = [is_segment_replaced_by_delete(document_id) for document_id in ["new", "00000"]]
    check_behavior(observations[0] == observations[1], observations)


def test_segment_size_does_not_depend_on_the_count_of_distinct_keywords(start_cluster):
    sizes = []
    for value_count in [20, 5000]:
        cluster = start_cluster(1, name=str(value_count), settings=SMALL_SEGMENTS)
        import_labeled_documents(cluster, value_count)
        sizes.append(sum(path.stat().st_size for path in cluster.list_files("segment")))
    assert all(sizes)
    check_behavior(sizes[0] == sizes[1], sizes)


def search_and_stop_gateway(cluster, signal_number):
    """Return whether the audit log has a search that was answered just before the signal."""
    gateway = psutil.Process(cluster.gateways[0]["pid"])
    assert cluster.get_status_code("POST", "/v1/search", {"query": "lastrequest"}) == 200
    gateway.send_signal(signal_number)
    assert wait_until(lambda: has_exited(gateway))
    files = Path(cluster.gateways[0]["data_dir"]).glob("audit/*")
    return any("lastrequest" in path.read_text() for path in files)


def test_audit_log_has_the_last_search_after_sighup(cluster):
    check_behavior(search_and_stop_gateway(cluster, signal.SIGHUP), "the record is lost")


def test_audit_log_has_the_last_search_after_sigkill(cluster):
    check_behavior(search_and_stop_gateway(cluster, signal.SIGKILL), "the record is lost")
