"""Gateways that divide the indexes, while their owners fail."""

import signal
from concurrent.futures import ThreadPoolExecutor

import psutil
from harness import SMALL_SEGMENTS, check_behavior, wait_until

SETTINGS = {"indexer": SMALL_SEGMENTS["indexer"] | {"partition_threshold_bytes": 1}}
SEARCH_COUNT = 400


def test_caller_is_not_blamed_for_searches_that_wait_for_paused_owners(start_cluster):
    cluster = start_cluster(7, 3, settings=SETTINGS)
    cluster.import_documents(
        {
            "id": f"case-{index}",
            "keywords": ["all", *(f"w{index + offset}" for offset in range(20))],
        }
        for index in range(2000)
    )
    assert wait_until(lambda: cluster.get_status()["gateway_index"]["partitioned"])
    assert cluster.get_status_code("GET", "/health") == 200
    for gateway in cluster.gateways[1:]:
        psutil.Process(gateway["pid"]).send_signal(signal.SIGSTOP)
    is_unhealthy = wait_until(lambda: cluster.get_status_code("GET", "/health") == 503, 15)
    check_behavior(is_unhealthy, "/health passed on a gateway that cannot search")

    def send_search(_):
        return cluster.get_status_code("POST", "/v1/search", {"query": "all"})

    with ThreadPoolExecutor(SEARCH_COUNT) as pool:
        statuses = set(pool.map(send_search, range(SEARCH_COUNT)))
    check_behavior(statuses <= {200, 503}, f"searches got the statuses {statuses}")
