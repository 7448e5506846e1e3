"""Changes a shared drive, synchronizes it with interruptions, and compares the documents."""

import contextlib
import random
import re
import subprocess
import time
import uuid
from pathlib import Path

from retrying_writers import HIDDEN_WORDS, MARKER, REQUEST_TIMEOUT_SECONDS, Writer
from search_model import SECRET_LABEL

GROUP = "drive"


def build_message(word):
    return (
        "From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\nTo: b@a.example\n"
        f"Subject: {word}\nMessage-ID: <{word}@a.example>\n\n{HIDDEN_WORDS} {word}\n\n"
    )


def create_word():
    return f"w{uuid.uuid4().hex[:12]}"


class DriveWriter(Writer):
    """Each file and each message has a word of its own."""

    def __init__(self, faults, directory):
        super().__init__(GROUP, faults, None)
        self.directory, self.mailbox = directory, directory / "inbox.mbox"
        self.words, self.marks, self.deleted_words, self.message_words = {}, {}, set(), []

    def choose_path(self):
        path = self.directory / f"{random.randrange(3)}/{MARKER}-{create_word()}.txt"
        path.parent.mkdir(parents=True, exist_ok=True)
        return path

    def write_file(self, path):
        # The clock of birth times advances only every few milliseconds.
        time.sleep(0.025)
        self.words[path] = create_word()
        path.write_text(f"{MARKER} {HIDDEN_WORDS} {self.words[path]} {create_word() * 500}")

    def append_message(self):
        self.message_words.append(create_word())
        with self.mailbox.open("a") as file:
            file.write(build_message(self.message_words[-1]))

    def store_initial_documents(self):
        for _ in range(400):
            self.write_file(self.choose_path())
        for _ in range(100):
            self.append_message()
        labels = [f"--keyword=group:{GROUP}", f"--keyword={SECRET_LABEL}"]
        self.cluster.run_cli("add", self.directory, *labels)

    def send_update(self, method, document_id, body=None):
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        self.request_reply(
            method, "/v1/documents/-", body, params={"id": str(document_id)}, headers=headers
        )

    def find_ids(self, words):
        body = {"keywords": [f"group:{GROUP}"], "any_of": [list(words)]}
        return self.request_reply("POST", "/v1/search", body).json()["ids"]

    def change_files(self):
        live = [path for path, word in self.words.items() if word not in self.deleted_words]
        edited, vanished, deleted, labeled, *moved = random.sample(live, 6)
        self.marks[labeled] = f"mark:{create_word()}"
        change = {"add_keywords": [self.marks[labeled]], "remove_keywords": []}
        self.send_update("PATCH", labeled, change)
        self.send_update("DELETE", deleted)
        self.deleted_words.add(self.words[deleted])
        for path in [edited, self.choose_path(), self.choose_path()]:
            self.write_file(path)
        for path in [labeled, *moved, *([deleted] if random.random() < 0.5 else [])]:
            destination = path.rename(self.choose_path())
            self.words[destination] = self.words.pop(path)
            self.marks[destination] = self.marks.pop(path, None)
        vanished.unlink()
        del self.words[vanished]
        self.append_message()

    def synchronize_drive(self):
        deadline, errors = time.monotonic() + REQUEST_TIMEOUT_SECONDS, None
        while time.monotonic() < deadline:
            timeout = random.uniform(0.05, 1) if random.random() < 0.4 else REQUEST_TIMEOUT_SECONDS
            urls = [gateway["url"] for gateway in self.cluster.gateways]
            url, status = ",".join(random.sample(urls, len(urls))), "killed"
            with contextlib.suppress(subprocess.TimeoutExpired):
                arguments = ["add", self.directory, "--sync", "--delete"]
                result = self.cluster.try_cli(*arguments, url=url, timeout=timeout)
                status, errors = result.returncode, result.stderr
            self.recorder.counts[f"drive sync: exit {status}"] += 1
            self.recorder.record_event("sync", status=status, errors=errors)
            if status == 0:
                return
            # After an upgrade, a new file beside a deletion needs the user's decision.
            for path in re.findall(r"run `sealdex add (\S+)` to store it", errors or ""):
                if self.words[Path(path)] not in self.deleted_words:
                    self.cluster.try_cli("add", path)
                    self.recorder.counts["drive sync: decisions"] += 1
            time.sleep(0.5)
        raise TimeoutError(f"no sync has succeeded: {errors}")

    def check_documents(self):
        hits, _ = self.fetch_hits()
        files = {hit["id"]: hit["labels"] for hit in hits if "container_id" not in hit}
        words = {str(p): w for p, w in self.words.items() if w not in self.deleted_words}
        if files.keys() != words.keys():
            extra, missing = files.keys() - words.keys(), words.keys() - files.keys()
            self.recorder.report_error("drive", "extra", extra, "missing", missing)
        for path, word in self.words.items():
            expected = {SECRET_LABEL, self.marks.get(path)} - {None}
            if not expected <= set(files.get(str(path), expected)):
                self.recorder.report_error("drive", "labels", path, word, files[str(path)])
        if sorted(self.find_ids(words.values())) != sorted(words):
            self.recorder.report_error("drive", "a file has an earlier text")
        subjects = sorted(hit["subject"] for hit in hits if "container_id" in hit)
        if subjects != sorted(self.message_words):
            self.recorder.report_error("drive", "messages", set(subjects) ^ {*self.message_words})
        self.recorder.counts["drive checks"] += 1

    def run_history(self, stop_event):
        if not stop_event.wait(2):
            self.change_files()
            self.synchronize_drive()
        self.check_documents()
