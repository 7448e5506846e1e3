"""The work of a search, which its caller can observe as its time."""

import re

from harness import SMALL_SEGMENTS, check_behavior, known_bug


def get_received_bytes(cluster):
    metrics = cluster.send_request("GET", "/metrics").text
    return int(re.search(r"^sealdex_server_received_bytes_total (\d+)", metrics, re.M)[1])


@known_bug("refusal-reveals-hidden-id")
def test_work_of_a_prefix_search_does_not_depend_on_hidden_words(start_cluster):
    cluster = start_cluster(settings=SMALL_SEGMENTS)
    api_key = cluster.create_api_key("associate", "--scope=read", "--deny=client:acme")
    cluster.import_documents(
        {"id": str(index), "keywords": [f"client:{client}"], "text": text}
        for index, (client, text) in enumerate([("acme", "falcon"), ("beta", "lease")] * 5000)
    )
    cluster.run_cli("compact")

    def measure_bytes(query):
        start = get_received_bytes(cluster)
        assert cluster.search_ids(query, api_key=api_key) == set()
        return get_received_bytes(cluster) - start

    # The minimum excludes the gateway's background calls.
    absent, hidden = (min(measure_bytes(query) for _ in range(20)) for query in ["zeb*", "fal*"])
    check_behavior(hidden < absent + 512, f"{hidden} bytes instead of {absent}")
