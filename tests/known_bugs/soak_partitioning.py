"""Checks whole replies of partitioned gateways while updates run and gateways fail.

SEALDEX_BIN=target/release/sealdex python soak_partitioning.py DIRECTORY [SECONDS [SEED]]

The updates change nothing that a reader may see: they store stable documents again, and change
walled ones. So each reply must equal the one that an unpartitioned gateway gave at the start.
"""

import collections
import contextlib
import copy
import json
import random
import shutil
import signal
import sys
import threading
import time
import uuid
from pathlib import Path

import httpx
import psutil
from harness import Cluster, encode_lines, repeat_in_background, update_gateway_settings, wait_until
from search_model import (
    READERS,
    SECRET_LABEL,
    ModelDocument,
    create_document,
    create_search,
    find_model_error,
)

DOCUMENT_COUNT, SECRET_COUNT, TOKEN_COUNT, SEARCH_COUNT, MAX_PAGES = 6000, 600, 12, 250, 3
GATEWAY_COUNT = 5
INDEXER = {"min_segment_pairs": 0, "resident_keyword_count": 16, "purge_deadline_seconds": 60}
UNAVAILABLE_STATUSES = (429, 503, 504)


class UnavailableError(Exception):
    pass


def normalize_page(body, page):
    """Remove what may differ between two correct replies."""
    ids = page["ids"] if "limit" in body or "sort" in body else sorted(page["ids"])
    return page | {"ids": ids, "cursor": bool(page["cursor"])}


def print_event(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


class Soak:
    def __init__(self, cluster, seed):
        self.cluster, self.generator = cluster, random.Random(seed)
        self.documents = [create_document(self.generator, f"d{n}") for n in range(DOCUMENT_COUNT)]
        self.models = [ModelDocument(document) for document in self.documents]
        self.gateway_indexes = list(range(len(cluster.gateways)))
        self.counts, self.errors, self.searches = collections.Counter(), [], []
        self.compares_replies = True
        self.token_ids = []
        self.stop_event = threading.Event()

    def report_error(self, *values):
        self.errors.append(values)
        print_event("ERROR", str(values)[:1500])

    def send_once(self, method, path, body=None, **options):
        options.setdefault("gateway_index", random.choice(self.gateway_indexes))
        try:
            reply = self.cluster.send_request(method, path, body, timeout=60, **options)
        except httpx.TransportError as error:
            raise UnavailableError(type(error).__name__) from None
        if reply.status_code in UNAVAILABLE_STATUSES:
            message = "".join(c for c in reply.json()["error"]["message"] if not c.isdigit())
            raise UnavailableError(f"{reply.status_code} {path[:12]} {message[:110]}")
        return reply

    def send_until_answered(self, method, path, body=None, **options):
        headers = {"Idempotency-Key": uuid.uuid4().hex} if "search" not in path else {}
        for _ in range(600):
            try:
                return self.send_once(method, path, body, headers=headers, **options)
            except UnavailableError as error:
                self.counts[str(error)] += 1
                time.sleep(0.3)
        raise TimeoutError(f"{method} {path} failed 600 times")

    def require_json(self, method, path, body=None, **options):
        reply = self.send_until_answered(method, path, body, **options)
        if reply.status_code != 200:
            self.report_error(method, path, reply.status_code, reply.text, str(body)[:300])
        return reply.raise_for_status().json()

    def load_corpus(self):
        self.require_json("POST", "/v1/import", encode_lines(self.documents))
        self.keys = {
            name: self.cluster.create_api_key(name, "--scope=write", *options)
            for name, (options, _) in READERS.items()
        }
        self.walled_key = self.cluster.create_api_key("walled", "--scope=write")

    def fetch_pages(self, reader, body, **options):
        """Each page comes from a random gateway."""
        pages, options = [], options | {"api_key": self.keys[reader]}
        while not pages or (pages[-1]["cursor"] and body.get("limit") and len(pages) < MAX_PAGES):
            request = body | ({"cursor": pages[-1]["cursor"]} if pages else {})
            pages.append(self.require_json("POST", "/v1/search", request, **options))
        return [normalize_page(body, page) for page in pages]

    def create_searches(self):
        for _ in range(SEARCH_COUNT):
            body, predicate = create_search(self.generator)
            reader = self.generator.choice(list(READERS))
            matches = [d for d in self.models if READERS[reader][1](d) and predicate(d)]
            self.searches.append({"reader": reader, "body": body, "matches": matches})

    def record_replies(self, **options):
        for search in self.searches:
            search["pages"] = self.fetch_pages(search["reader"], search["body"], **options)
            if error := self.find_error(search, search["pages"]):
                self.report_error("reference", search["reader"], search["body"], error)

    def find_error(self, search, pages):
        if error := find_model_error(search["body"], pages, search["matches"]):
            return error
        expected_pages = search["pages"] if self.compares_replies else []
        for page, expected in zip(pages, expected_pages, strict=False):
            for key in expected:
                if page[key] != expected[key]:
                    return f"{key}: {str(page[key])[:500]}, expected {str(expected[key])[:500]}"
        return None

    def check_planted_errors(self):
        mutations = {
            "ids": [lambda ids: ids[1:], lambda ids: [*ids[1:], "s1"], lambda ids: ids[::-1]],
            "count": [lambda count: count + 1],
            "hits": [lambda hits: [hit | {"score": (hit["score"] or 1) * 1.001} for hit in hits]],
            "facets": [lambda facets: {name: rows[1:] for name, rows in facets.items()}],
            "fields": [lambda fields: fields[:-1]],
        }
        for search in self.searches:
            for key, functions in mutations.items():
                for mutate in functions if search["pages"][0].get(key) else []:
                    pages = copy.deepcopy(search["pages"])
                    pages[0][key] = mutate(pages[0][key])
                    assert pages == search["pages"] or self.find_error(search, pages), key
                    self.counts["planted errors rejected"] += pages != search["pages"]

    def check_search(self, search=None):
        search = search or random.choice(self.searches)
        pages = self.fetch_pages(search["reader"], search["body"])
        if error := self.find_error(search, pages):
            self.report_error("search", search["reader"], search["body"], error)
        self.counts["pages"] += len(pages)

    def check_multi_search(self):
        reader = random.choice(list(READERS))
        searches = random.sample([s for s in self.searches if s["reader"] == reader], 8)
        body = {"searches": [search["body"] for search in searches]}
        reply = self.require_json("POST", "/v1/multi-search", body, api_key=self.keys[reader])
        for search, page in zip(searches, reply["results"], strict=True):
            if error := self.find_error(search, [normalize_page(search["body"], page)]):
                self.report_error("multi-search", reader, search["body"], error)
        self.counts["multi-searches"] += 1

    def create_secrets(self, count):
        numbers = random.sample(range(SECRET_COUNT), count)
        return [create_document(random, f"s{number}", is_secret=True) for number in numbers]

    def store_documents(self):
        documents = random.sample(self.documents, random.choice([1, 30, 300]))
        documents += self.create_secrets(random.choice([1, 50]))
        if random.random() < 0.15:
            self.require_json("POST", "/v1/import", encode_lines(documents))
            self.counts["imports"] += 1
        else:
            operations = [{"op": "put"} | document for document in documents]
            operations.append({"op": "delete", "id": f"s{random.randrange(SECRET_COUNT)}"})
            self.require_json("POST", "/v1/batch", {"operations": operations})
            self.counts["batches"] += 1

    def move_tokens(self):
        """Replace the oldest `token:*` documents in one batch, and search for the rest at once."""
        count = 2 if self.token_ids else TOKEN_COUNT
        added = [create_document(random, f"t{uuid.uuid4().hex}", True) for _ in range(count)]
        operations = [{"op": "delete", "id": key} for key in self.token_ids[:2]]
        operations += [{"op": "put"} | d | {"text": f"{d['text']} moving token"} for d in added]
        self.require_json("POST", "/v1/batch", {"operations": operations})
        self.token_ids = self.token_ids[2:] + [document["id"] for document in added]
        ids = self.require_json("POST", "/v1/search", {"query": "token"})["ids"]
        if sorted(ids) != sorted(self.token_ids):
            self.report_error("stale search", set(ids) ^ set(self.token_ids))
        self.counts["token moves"] += 1

    def check_tokens(self):
        query = random.choice(["token", '"moving token"', "toke*", f"token {SECRET_LABEL}"])
        body = {"query": query, "limit": 20, "count": random.random() < 0.5}
        body |= random.choice([{}, {"sort": "relevance"}, {"sort": "date"}])
        ids = self.require_json("POST", "/v1/search", body)["ids"]
        if len(set(ids)) != TOKEN_COUNT or len(ids) != TOKEN_COUNT:
            self.report_error("partial batch", body, len(ids))
        self.counts["token searches"] += 1

    def check_rules(self):
        """A rule, a new wall and a new hold must refuse updates of what they cover."""
        reader = random.choice(list(READERS))
        is_visible, options = READERS[reader][1], {"api_key": self.keys[reader]}
        document = random.choice([model for model in self.models if not is_visible(model)])
        self.expect_refusal(403, f"rule {reader}", document.id, **options)
        document = random.choice([m for m in self.models if SECRET_LABEL not in m.labels])
        position = random.randrange(len(document.words) - 1)
        phrase = " ".join(document.words[position : position + 2])
        term = random.choice([phrase, max(document.words), min(document.labels)])
        name = uuid.uuid4().hex
        self.require_json("POST", "/v1/holds", {"name": name, "query": f'"{term}" -{SECRET_LABEL}'})
        self.expect_refusal(409, f"hold {term}", document.id)
        self.send_until_answered("DELETE", f"/v1/holds/{name}")
        self.require_json("PUT", "/v1/walls/w", {"deny": [term], "people": ["walled"]})
        self.expect_refusal(403, f"wall {term}", document.id, api_key=self.walled_key)
        body = {"query": " ".join(document.labels), "facets": ["client"]}
        reply = self.require_json("POST", "/v1/search", body, api_key=self.walled_key)
        expected = {
            model.id
            for model in self.models
            if document.labels <= model.labels
            and not (term in model.labels or f" {term} " in model.text)
        }
        if {key for key in reply["ids"] if key[0] == "d"} != expected:
            self.report_error("wall", term, body)
        self.counts["rule rounds"] += 1

    def expect_refusal(self, status, cause, document_id, **options):
        body = {"keywords": ["office:o1"], "text": "overwritten"}
        for request in [("DELETE", None), ("PUT", body)]:
            path = f"/v1/documents/{document_id}"
            reply = self.send_until_answered(request[0], path, request[1], **options)
            if reply.status_code != status:
                self.report_error(cause, request[0], document_id, reply.status_code, reply.text)

    def list_index_states(self):
        states = []
        for index in self.gateway_indexes:
            with contextlib.suppress(UnavailableError):
                reply = self.send_once("GET", "/v1/status", gateway_index=index)
                states.append(reply.json()["gateway_index"] | {"gateway": index})
        return states

    def partition_gateways(self):
        for gateway in self.cluster.gateways:
            settings = {"indexer": INDEXER | {"partition_threshold_bytes": 1}}
            update_gateway_settings(Path(gateway["command"][2]), settings)
            self.cluster.restart_process(gateway)
        self.cluster.wait_until_ready()
        assert wait_until(self.is_settled)
        print_event(self.list_index_states())

    def is_settled(self):
        return all(
            state.get("owner_count") == len(self.gateway_indexes)
            and state["pending_move_count"] == 0
            for state in self.list_index_states()
        )

    def inject_fault(self):
        kind = self.generator.choice(["kill", "pause", "empty disk", "old disk", "compact"])
        count, seconds = self.generator.choice([(1, 2), (1, 6), (2, 3), (2, 13), (3, 24)])
        indexes = self.generator.sample(self.gateway_indexes, count)
        gateways = [self.cluster.gateways[index] for index in indexes]
        print_event(kind, indexes, seconds)
        self.counts[f"fault: {kind}"] += 1
        if kind == "compact":
            self.require_json("POST", "/v1/compact")
            return
        for gateway in gateways:
            if kind == "pause":
                psutil.Process(gateway["pid"]).send_signal(signal.SIGSTOP)
                continue
            self.cluster.kill_process(gateway)
            directory, backup = Path(gateway["data_dir"]), Path(gateway["data_dir"] + ".old")
            if kind == "empty disk" or (kind == "old disk" and backup.exists()):
                self.cluster.erase_disk(gateway, backup if kind == "old disk" else None)
            elif not backup.exists():
                shutil.copytree(directory, backup)
        time.sleep(seconds)
        for gateway in gateways:
            if kind == "pause":
                psutil.Process(gateway["pid"]).send_signal(signal.SIGCONT)
            else:
                self.cluster.restart_process(gateway)
        self.cluster.wait_until_ready()

    @contextlib.contextmanager
    def run_workload(self):
        self.move_tokens()
        actions = [
            (self.check_search, 0.02, 3),
            (self.check_multi_search, 0.5, 1),
            (self.store_documents, 0.7, 1),
            (self.move_tokens, 0.5, 1),
            (self.check_tokens, 0.05, 1),
            (self.check_rules, 0.5, 1),
        ]
        with contextlib.ExitStack() as stack:
            for action, interval, thread_count in actions:

                def run_action(*_, action=action):
                    try:
                        action()
                    except (httpx.HTTPStatusError, TimeoutError) as error:
                        self.report_error(action.__name__, error)

                stack.enter_context(repeat_in_background(run_action, interval, thread_count))
            yield

    def prepare_searches(self):
        self.load_corpus()
        self.create_searches()
        self.record_replies()
        self.check_planted_errors()

    def check_all_searches(self):
        for search in self.searches:
            self.check_search(search)
        print_event(json.dumps(self.counts, indent=1, sort_keys=True), len(self.errors), "errors")


def create_cluster(directory):
    options = ["--server-threads=1", "--gateway-threads=2"]
    return Cluster(directory, 12, GATEWAY_COUNT, options, {"indexer": INDEXER})


def run_soak(directory, seconds=300, seed=1):
    with create_cluster(Path(directory)).run() as cluster:
        soak = Soak(cluster, int(seed))
        soak.prepare_searches()
        soak.partition_gateways()
        soak.check_all_searches()
        deadline = time.monotonic() + float(seconds)
        with soak.run_workload():
            while time.monotonic() < deadline:
                time.sleep(5)
                soak.inject_fault()
        soak.check_all_searches()
        return bool(soak.errors)


if __name__ == "__main__":
    sys.exit(run_soak(*sys.argv[1:]))
