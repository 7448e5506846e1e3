"""Backups and exports that succeed, and whose restore or import fails or loses documents."""

import contextlib
import io
import os
import random
import subprocess
import threading
import zipfile
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

from harness import BINARY, MIB, TIMEOUT_SECONDS, check_behavior, write_file

GIB = 1024 * MIB


def add_large_archive(cluster, directory, byte_count):
    """Add a sparse ZIP file with two members and `byte_count` unused bytes between them."""
    path = directory / "large.zip"
    with zipfile.ZipFile(path, "w") as archive:
        archive.writestr("first.txt", "deposition one")
        archive.start_dir += byte_count
        archive.writestr("second.txt", "deposition two")
    cluster.run_cli("add", path.name, cwd=directory)
    assert len(cluster.search_ids("deposition")) == 2


def run_pipeline(cluster, writer_command, reader_command):
    """Return the result of `sealdex WRITER_COMMAND - | sealdex READER_COMMAND -`."""
    options = {"env": os.environ | cluster.build_variables()}
    writer = cluster.spawn_child([BINARY, writer_command, "-"], stdout=subprocess.PIPE, **options)
    options |= {"capture_output": True, "text": True, "timeout": TIMEOUT_SECONDS}
    with writer.stdout:
        return subprocess.run([BINARY, reader_command, "-"], stdin=writer.stdout, **options)


def test_container_over_one_gib_is_restored_with_a_large_budget(start_cluster, directory):
    cluster = start_cluster(settings={"memory_budget_bytes": 64 * GIB})
    add_large_archive(cluster, directory, GIB)
    result = run_pipeline(cluster, "backup", "restore")
    check_behavior(result.returncode == 0, result.stderr)


def test_export_of_container_over_the_line_limit_is_imported(cluster, directory):
    add_large_archive(cluster, directory, 1160 * MIB)
    result = run_pipeline(cluster, "export", "import")
    check_behavior(result.returncode == 0, result.stderr)


def test_export_of_long_text_file_is_imported(start_cluster, directory):
    cluster = start_cluster(settings={"memory_budget_bytes": 512 * MIB})
    words = random.Random(1).choices([f"w{index}" for index in range(1000, 4000)], k=1_280_000)
    cluster.upload_file("ledger.txt", " ".join(words).encode())
    result = run_pipeline(cluster, "export", "import")
    check_behavior(result.returncode == 0, result.stderr)


def test_standby_restores_edits_that_precede_a_large_hold(start_cluster, directory):
    write_file(directory / "nas/.sealdex-store", "")
    settings = {"backup_stores": {"nas": {"directory": str(directory / "nas")}}}
    primary = start_cluster(settings=settings)
    options = ["--master-key", primary.directory / "master.key"]
    standby = start_cluster(name="standby", options=options, settings=settings)

    def import_memos(memo_count, text):
        memo = {"keywords": ["client:acme"], "text": text}
        primary.import_documents({"id": f"memo-{index}"} | memo for index in range(memo_count))

    import_memos(55_000, "draft")
    primary.run_cli("backup", "--store=nas", "sunday")
    standby.run_cli("restore", "--store=nas", "sunday")
    import_memos(300, "final")
    primary.run_cli("hold", "create", "Acme v. Harbor", "client:acme")
    primary.run_cli("backup", "--store=nas", "monday")
    result = standby.try_cli("restore", "--store=nas", "monday")
    check_behavior(result.returncode == 0, result.stderr)
    assert len(standby.search_ids("final")) == 300


def test_restore_keeps_a_member_that_was_added_after_its_deletion(cluster):
    content = io.BytesIO()
    with zipfile.ZipFile(content, "w") as archive:
        archive.writestr("first.txt", "lease")
        archive.writestr("second.txt", "note")
    cluster.upload_file("deal.zip", content.getvalue())
    cluster.run_cli("delete", "deal.zip!/first.txt")
    backup = cluster.send_request("GET", "/v1/backup").content
    cluster.run_cli("delete", "deal.zip")
    cluster.upload_file("deal.zip", content.getvalue())
    assert cluster.search_ids("lease") == {"deal.zip!/first.txt"}
    cluster.request_json("POST", "/v1/restore", backup)
    check_behavior(cluster.search_ids("lease"), "the restore deleted deal.zip!/first.txt")


class StallingStore(ThreadingHTTPServer):
    """An S3 bucket in memory, which applies the first put of an index once `is_resumed` is set."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), StoreHandler)
        self.objects = {}
        self.is_stalled, self.is_resumed, self.is_applied = (threading.Event() for _ in range(3))


class StoreHandler(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def get_key(self):
        return unquote(urlsplit(self.path).path).removeprefix("/backups").lstrip("/")

    def send_content(self, status, content=b""):
        with contextlib.suppress(OSError):
            self.send_response(status)
            self.send_header("Content-Length", str(len(content)))
            self.send_header("Last-Modified", "Sun, 10 Jan 2027 00:00:00 GMT")
            self.send_header("ETag", '"0"')
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else content)

    def do_PUT(self):
        store, key = self.server, self.get_key()
        content = self.rfile.read(int(self.headers["Content-Length"]))
        is_delayed = key.endswith("/index") and not store.is_stalled.is_set()
        if is_delayed:
            store.is_stalled.set()
            store.is_resumed.wait(TIMEOUT_SECONDS)
        is_refused = self.headers["If-None-Match"] == "*" and key in store.objects
        if not is_refused:
            store.objects[key] = content
        if is_delayed:
            store.is_applied.set()
        self.send_content(412 if is_refused else 200)

    def do_GET(self):
        objects, query = self.server.objects.copy(), parse_qs(urlsplit(self.path).query)
        if "list-type" not in query:
            content = objects.get(self.get_key())
            return self.send_content(404 if content is None else 200, content or b"")
        rows = "".join(
            f"<Contents><Key>{key}</Key><Size>{len(content)}</Size>"
            "<LastModified>2027-01-10T00:00:00Z</LastModified></Contents>"
            for key, content in sorted(objects.items())
            if key.startswith(query.get("prefix", [""])[0])
        )
        return self.send_content(200, f"<ListBucketResult>{rows}</ListBucketResult>".encode())

    do_HEAD = do_GET


def test_delayed_index_of_canceled_backup_keeps_a_later_backup_restorable(start_cluster):
    with StallingStore() as store, contextlib.ExitStack() as stack:
        threading.Thread(target=store.serve_forever, daemon=True).start()
        stack.callback(store.shutdown)
        stack.callback(store.is_resumed.set)
        bucket = {"endpoint": f"http://127.0.0.1:{store.server_port}", "region": "us-east-1"}
        bucket |= {"bucket": "backups", "access_key_id": "sealdex", "secret_access_key": "secret"}
        cluster = start_cluster(settings={"backup_stores": {"offsite": {"s3": bucket}}})
        cluster.put_document("memo", "lease")
        job_id = cluster.run_cli("backup", "--store=offsite", "nightly", "--no-wait").strip()
        assert store.is_stalled.wait(TIMEOUT_SECONDS)
        cluster.run_cli("job", "cancel", job_id)
        store.objects.clear()
        cluster.run_cli("backup", "--store=offsite", "nightly")
        store.is_resumed.set()
        assert store.is_applied.wait(TIMEOUT_SECONDS)
        result = cluster.try_cli("restore", "--store=offsite", "nightly")
    check_behavior(result.returncode == 0, result.stderr)
