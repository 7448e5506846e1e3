"""Walls, sign-on, and what servers learn."""

import os
import signal
import time

import httpx
import pytest
from harness import SMALL_SEGMENTS, check_behavior, known_bug, write_file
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


@known_bug("sign-out-misses-other-tab")
def test_sign_out_ends_a_tab_whose_sign_in_overlapped(cluster, browser):
    provider, other_tokens = MockProvider(cluster), []

    def sign_in_other_tab():
        provider.on_token_request = lambda: None
        other_tokens.append(sign_in(browser))

    provider.on_token_request = sign_in_other_tab
    check_sign_out(cluster, browser, sign_in(browser), *other_tokens)


@known_bug("sign-out-misses-other-tab")
def test_sign_out_ends_a_tab_from_before_four_other_people(cluster, browser):
    provider, tokens = MockProvider(cluster), []
    for name in ["ann", "bob", "cat", "dan", "eve", "ann"]:
        provider.select_person(name)
        tokens.append(sign_in(browser))
    check_sign_out(cluster, browser, tokens[-1], tokens[0])


@known_bug("id-token-claims-are-not-checked")
@pytest.mark.parametrize("claims", [{"azp": "other"}, {"nbf": 4_000_000_000}, {"sub": ""}], ids=str)
def test_invalid_id_token_is_refused(cluster, browser, claims):
    provider = MockProvider(cluster)
    assert sign_in(browser)
    provider.claims |= claims
    check_behavior(sign_in(browser) is None, "the sign-in succeeded")


@known_bug("revoked-key-gets-import-buckets")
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
def test_delete_does_not_reveal_that_a_hidden_id_exists(cluster):
    api_key = create_walled_key(cluster)
    statuses = [
        cluster.get_status_code("DELETE", f"/v1/documents/{document_id}", api_key=api_key)
        for document_id in ["hidden", "unknown"]
    ]
    check_behavior(statuses[0] == statuses[1], statuses)


@known_bug("import-reveals-replacement")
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


@known_bug("purge-reveals-deleted-document")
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


@known_bug("segment-size-reveals-keyword-count")
def test_segment_size_does_not_depend_on_the_count_of_distinct_keywords(start_cluster):
    sizes = []
    for value_count in [20, 5000]:
        cluster = start_cluster(1, name=str(value_count), settings=SMALL_SEGMENTS)
        import_labeled_documents(cluster, value_count)
        sizes.append(sum(path.stat().st_size for path in cluster.list_files("segment")))
    assert all(sizes)
    check_behavior(max(sizes) < 1.2 * min(sizes), sizes)


@known_bug("wall-misses-variants-of-unusual-name")
def test_wall_hides_a_list_of_values_whose_name_starts_with_a_digit(cluster):
    api_key = cluster.create_api_key("associate", "--deny=401k:open", "--deny=plan:open")
    for name in ["plan", "401k"]:
        cluster.put_document(name, "secret", [f"{name}:closed,open"])
    ids = cluster.search_ids("secret", api_key=api_key)
    assert "plan" not in ids
    check_behavior(not ids, ids)


@known_bug("malformed-expiry-is-accepted")
def test_expiry_with_two_fractions_is_refused(cluster):
    body = {"name": "portal", "scope": "read", "expires": "2999-01-01T00:00:00.5.5+02:00"}
    status = cluster.get_status_code("POST", "/v1/api-keys", body)
    check_behavior(status == 400, status)


def create_wall_for_reader(cluster, keyword):
    """Return the reader's key, or None if the wall is refused."""
    api_key = cluster.create_api_key("reader")
    body = {"deny": [keyword], "people": ["reader"]}
    status = cluster.get_status_code("PUT", "/v1/walls/conflict", body)
    assert status in (200, 400)
    return api_key if status == 200 else None


def check_memo_is_hidden(cluster, api_key):
    status = cluster.get_status_code("GET", "/v1/documents/memo", api_key=api_key)
    assert status in (200, 404)
    check_behavior(status == 404, "the walled key reads the document")


@known_bug("wall-misses-list-or-conjunction")
@pytest.mark.parametrize(
    ("keyword", "label"), [("m&a:6|7", "m&a:7"), ('client:acme "project falcon"', "client: acme")]
)
def test_wall_on_a_list_or_conjunction_hides_its_variants(cluster, keyword, label):
    cluster.put_document("memo", "project falcon", [label])
    if api_key := create_wall_for_reader(cluster, keyword):
        check_memo_is_hidden(cluster, api_key)


@known_bug("wall-misses-list-or-conjunction")
def test_writer_cannot_remove_a_plain_label_of_a_walled_conjunction(cluster):
    cluster.put_document("memo", "project falcon", ["secret"])
    api_key = create_wall_for_reader(cluster, 'secret "project falcon"')
    assert not cluster.search_ids("falcon", api_key=api_key)
    writer_key = cluster.create_api_key("writer", "--scope=write")
    cluster.try_cli("label", "--api-key", writer_key, "memo", "--remove=secret")
    check_memo_is_hidden(cluster, api_key)


@known_bug("restore-lifts-compound-wall")
def test_restore_keeps_a_label_of_a_walled_conjunction(cluster, directory):
    cluster.put_document("memo", "project falcon")
    cluster.run_cli("backup", directory / "all.backup")
    cluster.run_cli("label", "memo", "--add=client:acme")
    api_key = create_wall_for_reader(cluster, 'client:acme "project falcon"')
    assert not cluster.search_ids("falcon", api_key=api_key)
    cluster.try_cli("restore", directory / "all.backup")
    check_memo_is_hidden(cluster, api_key)
