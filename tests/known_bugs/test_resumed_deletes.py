"""A delete by query that a crash interrupts, and whose matches change before its retry."""

from concurrent.futures import ThreadPoolExecutor

DOCUMENT_COUNT = 60_000


def test_retry_skips_matches_that_were_deleted_meanwhile(start_cluster):
    cluster = start_cluster(1, 2)
    cluster.import_documents({"id": f"d{n}", "keywords": ["old"]} for n in range(DOCUMENT_COUNT))

    def count_matches():
        body = {"query": "old", "limit": 0}
        return cluster.request_json("POST", "/v1/search", body, gateway_index=1)["count"]

    request = "POST", "/v1/delete-by-query", {"query": "old", "expected_count": DOCUMENT_COUNT}
    headers = {"Idempotency-Key": "delete"}
    with ThreadPoolExecutor() as executor:
        attempt = executor.submit(cluster.get_status_code, *request, headers=headers)
        while count_matches() == DOCUMENT_COUNT:
            assert not attempt.done() or attempt.result() == 200
        cluster.kill_process(cluster.gateway)
    assert count_matches() > 4000
    # The interrupted attempt may still commit one batch, which cannot have all of these.
    operations = [{"op": "delete", "id": f"d{n}"} for n in range(0, DOCUMENT_COUNT, 60)]
    cluster.request_json("POST", "/v1/batch", {"operations": operations}, gateway_index=1)
    reply = cluster.send_request(*request, headers=headers, gateway_index=1)
    assert reply.status_code == 200, reply.text
    assert count_matches() == 0
