"""Attempts that outlast the answer to their retry."""

from concurrent.futures import ThreadPoolExecutor

from harness import check_behavior, known_bug, wait_until
from proxies import ServerRelays


@known_bug("late-attempt-applies-after-refused-retry", is_race=True)
def test_delayed_delete_does_not_apply_after_its_retry_was_refused(start_cluster):
    cluster = start_cluster(3, 2)
    request, headers = ("DELETE", "/v1/documents/memo"), {"Idempotency-Key": "delete-memo"}
    with ServerRelays(cluster) as relays, ThreadPoolExecutor(1) as pool:
        cluster.put_document("memo", "lease", ["client:acme"])
        cluster.request_json("POST", "/v1/holds", {"name": "case", "query": "client:acme"})
        relays.block_links(cluster.gateways[1], cluster.servers)
        attempt = pool.submit(cluster.get_status_code, *request, headers=headers, gateway_index=1)
        assert not wait_until(attempt.done, 0.5)
        assert cluster.get_status_code(*request, headers=headers) == 409
        cluster.request_json("DELETE", "/v1/holds/case")
        relays.unblock_links()
        attempt.result()
        is_kept = cluster.get_labels("memo") is not None
    check_behavior(is_kept, "the document was deleted after the retry had got 409")
