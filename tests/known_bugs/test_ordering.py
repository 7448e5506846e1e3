"""Orders, facets and ranges that read a label or a term otherwise than a search does."""

import pytest
from harness import check_behavior, known_bug


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def search(cluster, query, **fields):
    return cluster.request_json("POST", "/v1/search", {"query": query, **fields})


@known_bug("label-values-have-several-readings")
def test_descending_order_starts_with_the_largest_number(cluster):
    for value in ["5", "1200", "n/a"]:
        cluster.put_document(value, "invoice", [f"amount:{value}"])
    ids = search(cluster, "invoice", sort="amount:desc")["ids"]
    check_behavior(ids == ["1200", "5", "n/a"], ids)


@known_bug("label-values-have-several-readings")
def test_timestamp_label_dates_its_document(cluster):
    cluster.put_document("old", "lease", ["date:1999-01-01"])
    cluster.put_document("new", "lease", ["date:2024-03-02T09:30Z"])
    assert cluster.search_ids("date:2024") == {"new"}
    ids = search(cluster, "lease", sort="date")["ids"]
    check_behavior(ids == ["new", "old"], ids)


@known_bug("label-values-have-several-readings")
def test_short_range_finds_a_number_with_a_plus_sign(cluster):
    cluster.put_document("a", "ledger", ["balance:+7"])
    assert cluster.search_ids("balance:-1..10") == {"a"}
    check_behavior(cluster.search_ids("balance:0..10"), "the short range misses it")


@known_bug("some-terms-are-not-ranked")
@pytest.mark.parametrize("query, word", [("tax*", "taxes"), ("5%", "5%"), ("合同", "合同")])
def test_frequent_term_ranks_first(cluster, query, word):
    cluster.put_document("other", "filler " * 200)
    cluster.put_document("often", f"{word} filler " * 20 + "filler " * 200)
    cluster.put_document("once", "filler " * 200 + word)
    hits = search(cluster, query, sort="relevance", include=["metadata"])["hits"]
    scores = {hit["id"]: hit["score"] for hit in hits}
    check_behavior(scores["often"] > scores["once"], scores)
