#!/usr/bin/env python3
"""Imports the opinions and contracts into an empty cluster, and prints MRR@10 of its ranking."""

import argparse
import http.client
import json
import math
import os
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from judged_set import Document, JudgedQuery, derive_queries, index_words, read_documents

PAGE_SIZE = 10
BATCH_DOCUMENTS = 100

Ranker = Callable[[JudgedQuery], list[str]]


class Gateway:
    def __init__(self) -> None:
        self.connection = http.client.HTTPConnection(urlsplit(os.environ["SEALDEX_URL"]).netloc)

    def send_request(self, path: str, body: object) -> Any:
        authorization = f"Bearer {os.environ['SEALDEX_API_KEY']}"
        headers = {"Authorization": authorization, "Content-Type": "application/json"}
        self.connection.request("POST", path, json.dumps(body), headers)
        response = self.connection.getresponse()
        if response.status != http.HTTPStatus.OK:
            raise RuntimeError(f"{path} returned {response.status}: {response.read()!r}")
        return json.load(response)

    def put_documents(self, documents: list[Document]) -> None:
        for start in range(0, len(documents), BATCH_DOCUMENTS):
            batch = documents[start : start + BATCH_DOCUMENTS]
            puts = [{"op": "put", "id": put.id, "text": put.text} for put in batch]
            self.send_request("/v1/batch", {"operations": puts})

    def create_ranker(self, operator: str, sort: str | None) -> Ranker:
        def rank_matches(query: JudgedQuery) -> list[str]:
            text = f" {operator} ".join(f'"{word}"' for word in query.words)
            body = {"query": text, "limit": PAGE_SIZE, "sort": sort}
            return list(self.send_request("/v1/search", body)["ids"])

        return rank_matches


def create_bm25_ranker(documents: list[Document], operator: str) -> Ranker:
    """Returns plain BM25 with k1 = 1.2, b = 0.75 and exact statistics."""
    postings = index_words(documents)
    counts = [Counter(document.words) for document in documents]
    mean_length = statistics.fmean(len(document.words) for document in documents)
    norms = [1.2 * (0.25 + 0.75 * len(document.words) / mean_length) for document in documents]

    def rank_matches(query: JudgedQuery) -> list[str]:
        lists = [postings[word] for word in query.words]
        matches = set.intersection(*lists) if operator == "AND" else set.union(*lists)
        scores = dict.fromkeys(matches, 0.0)
        for word, indexes in zip(query.words, lists, strict=True):
            idf = math.log((len(documents) + 1) / (len(indexes) + 0.5))
            for index in indexes & matches:
                scores[index] += idf * counts[index][word] / (counts[index][word] + norms[index])
        best = sorted(scores, key=scores.__getitem__, reverse=True)[:PAGE_SIZE]
        return [documents[index].id for index in best]

    return rank_matches


def print_row(name: str, ranker: Ranker, queries: list[JudgedQuery], kinds: list[str]) -> None:
    reciprocal_ranks = defaultdict(list)
    for query in queries:
        ids = ranker(query)
        is_found = query.document_id in ids
        reciprocal_rank = 1 / (ids.index(query.document_id) + 1) if is_found else 0
        reciprocal_ranks[query.kind].append(reciprocal_rank)
    means = [statistics.fmean(reciprocal_ranks[kind]) for kind in kinds]
    cells = [f"{mean:.3f}" for mean in [*means, statistics.fmean(means)]]
    print("|", " | ".join([name, *cells]), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("opinions", type=Path, help="a JSON Lines file in the import format")
    parser.add_argument("contracts", type=Path, help="a directory of text files")
    parser.add_argument("--tuning", action="store_true", help="use the half that is for tuning")
    arguments = parser.parse_args()
    documents = read_documents(arguments.opinions, arguments.contracts)
    queries = derive_queries(documents)
    queries = [query for query in queries if query.is_for_tuning() == arguments.tuning]
    gateway = Gateway()
    gateway.put_documents(documents)
    kinds = Counter(sorted(query.kind for query in queries))
    print("| Order |", " | ".join(f"{kind} ({count})" for kind, count in kinds.items()), "| Mean |")
    rankers = {
        "no order": gateway.create_ranker("AND", None),
        "plain BM25": create_bm25_ranker(documents, "AND"),
        "relevance": gateway.create_ranker("AND", "relevance"),
        "plain BM25, OR": create_bm25_ranker(documents, "OR"),
        "relevance, OR": gateway.create_ranker("OR", "relevance"),
    }
    for name, ranker in rankers.items():
        print_row(name, ranker, queries, list(kinds))


if __name__ == "__main__":
    main()
