"""Writers that retry, abandon and replay updates and jobs, and record a history of them."""

import collections
import contextlib
import dataclasses
import hashlib
import json
import queue
import random
import threading
import time
import uuid

import httpx
from harness import encode_lines, repeat_in_background
from proxies import start_thread
from register_history import (
    ACKNOWLEDGED,
    READ,
    REFUSED,
    UNKNOWN,
    Operation,
    find_violations,
    plant_errors,
)
from search_model import SECRET_LABEL, SECRET_PHRASE, SECRET_WORD

MARKER = "plaintextmarker"
# With these words and SECRET_LABEL, a document is behind every wall of `search_model.READERS`.
HIDDEN_WORDS = f"{SECRET_WORD} {SECRET_PHRASE}"
REQUEST_TIMEOUT_SECONDS = 600
NO_REPLY = 0
DEFINITE_STATUSES, UNKNOWN_STATUSES = (428, 429, 503), (NO_REPLY, 408, 504)


class Recorder:
    """Counts and errors, and a file with a line for each request, fault and error."""

    def __init__(self, path):
        self.counts, self.errors = collections.Counter(), []
        self.file, self.lock = path.open("a", buffering=1), threading.Lock()

    def record_event(self, event, **fields):
        line = json.dumps({"time": round(time.monotonic(), 3), "event": event} | fields)
        with self.lock:
            print(line, file=self.file)

    def report_error(self, *values):
        self.errors.append(values)
        self.record_event("error", values=str(values))
        print(time.strftime("%H:%M:%S"), "ERROR", str(values)[-3000:], flush=True)


@dataclasses.dataclass
class Update:
    """One request with its retries. `values` is what it writes."""

    name: str
    method: str
    path: str
    body: object
    values: dict
    api_key: str
    is_job: bool = False
    headers: dict = dataclasses.field(default_factory=dict)
    replies: queue.Queue = dataclasses.field(default_factory=queue.Queue)
    pending_count: int = 0
    has_conflicts: bool = False


def build_text(document_id, version, max_bytes):
    digest = hashlib.shake_128(f"{document_id} {version}".encode())
    length = int.from_bytes(digest.digest(4), "big") % max_bytes
    padding = digest.digest(length // 2)
    # With many distinct words, the update is stored in an object instead of the log.
    padding = padding.hex(" ", 6) if length % 8 == 0 else padding.hex()
    return f"{MARKER} {HIDDEN_WORDS} v{version} {padding}"


def build_document(group, index, version, max_bytes):
    document_id = f"{MARKER}-{group}-{index}"
    labels = [f"group:{group}", SECRET_LABEL, f"third:{index % 3}", f"version:{version}"]
    text = build_text(document_id, version, max_bytes)
    return {"id": document_id, "keywords": labels, "text": text}


def encode_labels(labels):
    return " ".join(sorted(labels))


def list_values(documents):
    return {document["id"]: encode_labels(document["keywords"]) for document in documents}


def find_version(value):
    return value.rpartition("version:")[2]


def truncate_body(body):
    yield body[: int(len(body) * random.uniform(0.5, 0.95))]
    time.sleep(random.uniform(0, 3))
    raise httpx.WriteError("the test truncates the body")


class Writer:
    """Owns the documents with the label `group:GROUP`. `window` is the deduplication window."""

    document_count, max_text_bytes, updates_per_history = 10, 60_000, 40

    def __init__(self, group, faults, window):
        self.group, self.faults, self.window = group, faults, window
        self.cluster, self.recorder = faults.cluster, faults.recorder
        self.api_key = self.cluster.create_api_key(group, "--scope=admin")
        self.restricted_key = self.cluster.create_api_key(
            f"{group}-restricted", "--scope=write", f"--require=group:{group}"
        )
        self.state, self.history, self.finished_updates = {}, [], collections.deque(maxlen=20)

    def build_documents(self, indexes, version=None):
        version = version or uuid.uuid4().hex[:12]
        return [build_document(self.group, i, version, self.max_text_bytes) for i in indexes]

    def store_initial_documents(self):
        documents = self.build_documents(range(self.document_count))
        self.cluster.import_documents(documents)
        self.state = list_values(documents)

    def choose_gateway(self):
        return random.randrange(len(self.cluster.gateways))

    def request_reply(self, method, path, body=None, statuses=(200,), **options):
        """Repeat a request that is safe to repeat until a gateway answers it."""
        deadline, cause = time.monotonic() + REQUEST_TIMEOUT_SECONDS, None
        while time.monotonic() < deadline:
            try:
                reply = self.cluster.send_request(
                    method, path, body, gateway_index=self.choose_gateway(), timeout=8, **options
                )
                if reply.status_code not in (429, 503, 504):
                    assert reply.status_code in statuses, (path, body, reply.text)
                    return reply
                cause = reply.text
            except httpx.TransportError as error:
                cause = error
            time.sleep(0.2)
        raise TimeoutError(f"{method} {path}: {cause}")

    def fetch_log_index(self):
        reply = self.request_reply("GET", "/v1/identity", headers={"Sealdex-Log-Index": "0"})
        return int(reply.headers["Sealdex-Log-Index"])

    def fetch_hits(self):
        """Return the group's documents, and whether they are of one snapshot."""
        body = {"query": f"group:{self.group}", "limit": 1000, "include": ["metadata"]}
        pages = []
        while not pages or pages[-1]["cursor"]:
            cursor = {"cursor": pages[-1]["cursor"]} if pages else {}
            pages.append(self.request_reply("POST", "/v1/search", body | cursor).json())
        return [hit for page in pages for hit in page["hits"]], len(pages) == 1

    def read_documents(self):
        start_time = time.monotonic()
        hits, is_atomic = self.fetch_hits()
        values = dict.fromkeys(self.state) | {h["id"]: encode_labels(h["labels"]) for h in hits}
        read = Operation("search", READ, start_time, time.monotonic(), values, is_atomic)
        self.history.append(read)
        self.recorder.counts["reads"] += 1
        return values

    def check_content_and_index(self):
        """No write of the group may be in progress."""
        stored = [item for item in self.state.items() if item[1]]
        for document_id, value in random.sample(stored, min(len(stored), 1)):
            version = find_version(value)
            text = self.request_reply("GET", f"/v1/documents/{document_id}/content").text
            if text != build_text(document_id, version, self.max_text_bytes):
                self.recorder.report_error("wrong content", document_id, value, text[:60])
            body = {"keywords": [f"group:{self.group}", MARKER, f"v{version}"]}
            ids = self.request_reply("POST", "/v1/search", body).json()["ids"]
            if sorted(ids) != sorted(key for key, v in stored if find_version(v) == version):
                self.recorder.report_error("wrong search", body, len(ids))
            self.recorder.counts["contents and conjunctions"] += 1

    def start_attempt(self, update, is_truncated=False):
        index = self.choose_gateway()

        def send_attempt():
            start_time, status, text = time.monotonic(), NO_REPLY, ""
            body = truncate_body(update.body) if is_truncated else update.body
            with contextlib.suppress(httpx.TransportError):
                reply = self.cluster.send_request(
                    update.method, update.path, body, update.api_key, index, headers=update.headers
                )
                status, text = reply.status_code, reply.text[:300]
            fields = {"group": self.group, "name": update.name, "gateway": index + 1}
            fields |= {"headers": update.headers, "start_time": round(start_time, 3)}
            self.recorder.record_event("attempt", **fields, status=status, reply=text)
            self.recorder.counts[f"attempt: {update.name} {status}"] += 1
            update.replies.put((status, text))

        update.pending_count += 1
        start_thread(send_attempt)
        if random.random() < (0.7 if update.is_job else 0.01):
            self.faults.interrupt_gateway(index)

    def list_jobs(self):
        jobs = self.request_reply("GET", "/v1/jobs").json()["jobs"]
        return [job for job in jobs if job["created_by"].removesuffix("-restricted") == self.group]

    def find_open_job(self):
        return next(
            (j for j in self.list_jobs() if j["status"] in ("running", "interrupted")), None
        )

    def has_begun(self, job):
        """An attempt that is refused before its first step removes its job."""
        return job["document_count"] or job["id"] in [other["id"] for other in self.list_jobs()]

    def cancel_job(self, job):
        """A job without a step may have been removed since it was listed."""
        statuses = (200,) if job["document_count"] else (200, 404)
        self.request_reply("POST", f"/v1/jobs/{job['id']}/cancel", statuses=statuses)

    def wait_for_expiry(self):
        """Return once no attempt that was sent so far can apply anything."""
        end_index = self.fetch_log_index() + 2 * (self.window or 0)
        while self.fetch_log_index() < end_index:
            time.sleep(0.3)
        if job := self.find_open_job():
            self.cancel_job(job)

    def write_during_job(self, update):
        """Return pairs of the job of `update` and an acknowledged write that followed its start."""
        return []

    def run_attempts(self, update, kept_writes):
        """Return the outcome. An attempt without a reply keeps running beside its retry."""
        deadline, is_unknown = time.monotonic() + REQUEST_TIMEOUT_SECONDS, False
        is_truncated = update.is_job and isinstance(update.body, bytes) and random.random() < 0.5
        self.start_attempt(update, is_truncated)
        while time.monotonic() < deadline:
            try:
                timeout = random.choice([1, 5, 20] if update.is_job else [0.1, 1, 3])
                status, text = update.replies.get(timeout=timeout)
            except queue.Empty:
                status = None
            else:
                update.pending_count -= 1
                if status == 200:
                    return ACKNOWLEDGED
                # The writes during a delete by query change its number of matches.
                is_stopped = status == 410 or ("count_mismatch" in text and update.has_conflicts)
                if not is_stopped and status not in (*DEFINITE_STATUSES, *UNKNOWN_STATUSES):
                    self.recorder.report_error("unexpected reply", update.name, status, text)
                is_unknown |= status not in DEFINITE_STATUSES
                is_definite = not is_unknown and not update.pending_count
                if is_definite and (status == 428 or random.random() < 0.3):
                    return REFUSED
                if status not in (429, 503, *UNKNOWN_STATUSES):
                    self.wait_for_expiry()
                    return UNKNOWN
                time.sleep(0.2)
            kept_writes += self.write_during_job(update) if update.is_job else []
            if update.pending_count < 3:
                self.start_attempt(update)
        raise TimeoutError(f"{update.name} of {self.group} has no outcome")

    def apply_update(self, update):
        update.headers["Idempotency-Key"] = f"{MARKER}-{uuid.uuid4().hex}"
        update.headers["Sealdex-Log-Index"] = str(self.fetch_log_index())
        start_time, kept_writes = time.monotonic(), []
        outcome = self.run_attempts(update, kept_writes)
        values = dict(update.values)
        kept_writes = [write for job, write in kept_writes if self.has_begun(job)]
        for write in kept_writes:
            # The job has written these documents before `write`, or it never does.
            early = {key: values.pop(key) for key in write.values if key in values}
            end_time = write.start_time - 1e-6
            self.history.append(Operation(update.name, UNKNOWN, start_time, end_time, early))
        end_time = time.monotonic()
        operation = Operation(update.name, outcome, start_time, end_time, values, not update.is_job)
        self.history.append(operation)
        self.recorder.counts[f"update: {update.name} {outcome}"] += 1
        self.recorder.counts["writes that a retry had to keep"] += len(kept_writes)
        if outcome != REFUSED:
            self.finished_updates.append(update)
        return operation

    def replay_update(self):
        """The history omits a replay, so any effect of it is a violation."""
        update = random.choice(self.finished_updates)
        replay = dataclasses.replace(update, name=f"replayed {update.name}", replies=queue.Queue())
        self.start_attempt(replay)
        with contextlib.suppress(queue.Empty):
            replay.replies.get(timeout=3)

    def create_batch(self, put_count, delete_count, api_key):
        indexes = random.sample(range(self.document_count), put_count + delete_count)
        documents = self.build_documents(indexes)
        deleted = dict.fromkeys(document["id"] for document in documents[put_count:])
        operations = [{"op": "put"} | document for document in documents[:put_count]]
        operations += [{"op": "delete", "id": document_id} for document_id in deleted]
        values = list_values(documents) | deleted
        return Update("batch", "POST", "/v1/batch", {"operations": operations}, values, api_key)

    def create_update(self):
        api_key = random.choice([self.api_key, self.api_key, self.restricted_key])
        documents = self.build_documents(random.sample(range(self.document_count), 3))
        body = dict(documents[0])
        document_id = body.pop("id")
        path, kind = f"/v1/documents/{document_id}", random.randrange(6)
        if kind == 0:
            return Update("delete", "DELETE", path, None, {document_id: None}, api_key)
        if kind == 1 and (value := self.state[document_id]):
            body, values = self.change_marks({document_id: value})
            return Update("label change", "PATCH", path, body, values, api_key)
        if kind == 2:
            return self.create_batch(3, 2, api_key)
        if kind == 3:
            path, body = "/v1/import?atomic=true", encode_lines(documents)
            return Update("atomic import", "POST", path, body, list_values(documents), api_key)
        return Update("put", "PUT", path, body, list_values(documents[:1]), api_key)

    def change_marks(self, values):
        """Return a change that replaces the `mark:` labels in `values`, and the new values."""
        mark = f"mark:{uuid.uuid4().hex[:12]}"
        labels = {key: set(value.split()) for key, value in values.items()}
        marks = {label for group in labels.values() for label in group if label[:5] == "mark:"}
        body = {"add_keywords": [mark], "remove_keywords": sorted(marks)}
        return body, {key: encode_labels(group - marks | {mark}) for key, group in labels.items()}

    def run_concurrent_reader(self):
        return repeat_in_background(lambda *_: self.read_documents(), 0.3)

    def run_history(self, stop_event):
        now = time.monotonic()
        self.history = [Operation("initial state", ACKNOWLEDGED, now, now, self.state, True)]
        with self.run_concurrent_reader():
            for _ in range(self.updates_per_history):
                if stop_event.wait(0.1):
                    break
                self.apply_update(self.create_update())
                if self.finished_updates and random.random() < 0.3:
                    self.replay_update()
                self.state = self.read_documents()
                if random.random() < 0.3:
                    self.check_content_and_index()
        self.state = self.read_documents()
        self.check_history()
        for _ in range(20 if stop_event.is_set() else 0):
            self.check_content_and_index()

    def check_history(self):
        if violations := find_violations(self.history):
            operations = [dataclasses.asdict(operation) for operation in self.history]
            self.recorder.record_event("history", group=self.group, operations=operations)
            self.recorder.report_error("history", self.group, violations[:3])
        self.recorder.counts["histories"] += 1
        planted_id = random.choice(list(self.state))
        projection = [
            dataclasses.replace(operation, values={planted_id: operation.values[planted_id]})
            for operation in self.history
            if planted_id in operation.values
        ]
        for variant in plant_errors(projection):
            assert find_violations(variant), "the checker has accepted a planted error"
            self.recorder.counts["planted errors rejected: histories"] += 1


class JobWriter(Writer):
    """Its jobs have several steps: a change by query has one for each 2,000 documents."""

    document_count, max_text_bytes, updates_per_history = 3300, 100, 4

    def prepare_backup(self, cluster):
        """Back up the group's documents from `cluster`, which is empty and stays so."""
        documents = self.build_documents(range(self.document_count))
        cluster.import_documents(documents)
        self.backup = cluster.send_request("GET", "/v1/backup").content
        self.backup_values = list_values(documents)
        body = {"query": f"group:{self.group}", "expected_count": len(documents)}
        cluster.request_json("POST", "/v1/delete-by-query", body)

    def run_concurrent_reader(self):
        return contextlib.nullcontext()

    def create_update(self):
        api_key = random.choice([self.api_key, self.restricted_key])
        matches = {key: v for key, v in self.state.items() if v and "third:0" not in v}
        query = {"query": f"group:{self.group} NOT third:0"}
        kind = random.randrange(6 if len(matches) > 2000 else 3)
        if kind == 0:
            path, values = "/v1/restore?trust_labels=true", self.backup_values
            return Update("restore", "POST", path, self.backup, values, self.api_key, True)
        if kind <= 2:
            documents = self.build_documents(range(self.document_count))
            body, values = encode_lines(documents), list_values(documents)
            return Update("import", "POST", "/v1/import", body, values, api_key, True)
        if kind == 3:
            name, values = "delete-by-query", dict.fromkeys(matches)
            body = {"expected_count": len(matches)}
        else:
            name, (body, values) = "update-by-query", self.change_marks(matches)
        return Update(name, "POST", f"/v1/{name}", query | body, values, api_key, True)

    def write_during_job(self, update):
        if not (job := self.find_open_job()):
            return []
        if random.random() < 0.1:
            self.cancel_job(job)
        # A put that races with an attempt may lose.
        is_idle = job["status"] == "interrupted" and not update.pending_count
        update.has_conflicts = True
        write = self.apply_update(self.create_batch(15 if is_idle else 0, 15, self.api_key))
        if self.window and random.random() < 0.5:
            end_index = self.fetch_log_index() + self.window
            while self.fetch_log_index() < end_index:
                time.sleep(0.3)
        return [(job, write)] if write.outcome == ACKNOWLEDGED else []
