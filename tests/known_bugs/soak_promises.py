"""Records and checks what clients get while servers and gateways fail: see check_promises.sh."""

import argparse
import contextlib
import json
import sys
import threading
import time
import traceback
import uuid
from pathlib import Path

from drive_writer import DriveWriter
from fault_schedule import FaultSchedule, LoggedCluster
from harness import BINARY, Cluster, update_gateway_settings, wait_until, write_file
from proxies import ServerRelays, start_thread
from retrying_writers import MARKER, JobWriter, Recorder, Writer
from soak_partitioning import Soak

INDEXER = {"min_segment_pairs": 0, "resident_keyword_count": 16}
THREAD_OPTIONS = ["--server-threads=1", "--gateway-threads=2"]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--seed", type=int, default=1, help="seeds the faults")
    parser.add_argument("--window", type=int, help="the deduplication window, in commands")
    parser.add_argument(
        "--searches", action="store_true", help="adds searches, a drive and backups"
    )
    parser.add_argument("--partitioned", action="store_true")
    parser.add_argument("--upgrade-from", help="an earlier executable, which stores the first data")
    return parser.parse_args()


class WalledSearches(Soak):
    """Each reply must satisfy the model, and equal the first reply to that search."""

    def __init__(self, cluster, seed, recorder):
        super().__init__(cluster, seed)
        self.counts, self.report_error = recorder.counts, recorder.report_error
        self.load_corpus()
        self.create_searches()

    def find_error(self, search, pages):
        search.setdefault("pages", pages)
        return super().find_error(search, pages)


class BackupWriter(Writer):
    """Writes a chain of incremental backups, as jobs."""

    last_name = None

    def store_initial_documents(self):
        pass

    def run_history(self, stop_event):
        stop_event.wait(20)
        body = {"store": "test", "name": uuid.uuid4().hex, "since": self.last_name}
        headers = {"Idempotency-Key": body["name"]}
        job = self.request_reply("POST", "/v1/backup-jobs", body, headers=headers).json()

        def has_ended():
            job.update(self.request_reply("GET", f"/v1/jobs/{job['id']}").json())
            return job["status"] not in ("running", "interrupted")

        assert wait_until(has_ended, 600) and job["status"] == "finished", job
        self.last_name = body["name"]
        self.recorder.counts["backup jobs"] += 1

    def check_restore(self, target):
        target.run_cli("restore", "--store=test", self.last_name, timeout=600)
        expected = self.request_reply("GET", "/v1/export").text.splitlines()
        actual = target.run_cli("export").splitlines()
        if differences := set(actual) ^ set(expected):
            self.recorder.report_error("restore", len(differences), min(differences)[:500])
        self.recorder.counts["restored documents compared"] += len(expected)


def start_single_server(cluster, name, settings=None):
    options = [f"--master-key={cluster.directory}/gateway-1/master.key", *THREAD_OPTIONS]
    return Cluster(cluster.directory.with_name(name), 1, 1, options, settings).run()


def create_writers(faults, arguments):
    writers = [Writer(f"g{index}", faults, arguments.window) for index in range(3)]
    with start_single_server(faults.cluster, "source") as source:
        for index in range(2):
            writers.append(JobWriter(f"j{index}", faults, arguments.window))
            writers[-1].prepare_backup(source)
    if arguments.searches:
        writers.append(DriveWriter(faults, arguments.directory / "drive"))
        writers.append(BackupWriter("backups", faults, None))
    for writer in writers:
        writer.store_initial_documents()
    return writers


def upgrade_cluster(cluster, settings):
    """Restart every process with BINARY."""
    processes, cluster.command[0] = cluster.gateways + cluster.servers, BINARY
    for process in processes:
        cluster.kill_process(process)
        process["command"][0] = BINARY
    for gateway in cluster.gateways:
        update_gateway_settings(Path(gateway["command"][2]), settings)
    for process in processes:
        cluster.restart_process(process)


@contextlib.contextmanager
def repeat_actions(actions, recorder):
    """Repeat each `action(stop_event)` in a thread, until it fails."""
    stop_event, is_aborted = threading.Event(), False

    def repeat_action(action):
        try:
            while not stop_event.is_set():
                action(stop_event)
        except Exception:
            if not is_aborted:
                recorder.report_error(traceback.format_exc())

    threads = [start_thread(repeat_action, action) for action in actions]
    try:
        yield
    except BaseException:
        is_aborted = True
        raise
    finally:
        stop_event.set()
    for thread in threads:
        thread.join()


def check_files(cluster, recorder):
    for process in cluster.servers + cluster.gateways:
        bundle = Path(process["command"][2])
        for path in bundle.glob("*.log"):
            if b"panicked" in path.read_bytes():
                recorder.report_error("panic", path)
        for path in bundle.rglob("*") if process in cluster.servers else []:
            with contextlib.suppress(OSError):
                if MARKER.encode() in path.read_bytes():
                    recorder.report_error("plaintext", path)
                recorder.counts["server files searched for plaintext"] += 1


def build_settings(arguments):
    indexer = INDEXER | {"purge_deadline_seconds": 60, "import_chunk_bytes": 200_000}
    indexer |= {"deduplication_window": arguments.window} if arguments.window else {}
    indexer |= {"partition_threshold_bytes": 1} if arguments.partitioned else {}
    store = write_file(arguments.directory / "store/.sealdex-store", "").parent
    return {"indexer": indexer, "backup_stores": {"test": {"directory": str(store)}}}


def run_soak(arguments, recorder):
    sizes, settings = (7, 4) if arguments.partitioned else (5, 3), build_settings(arguments)
    directory = arguments.directory / "cluster"
    cluster = LoggedCluster(directory, *sizes, THREAD_OPTIONS, {"indexer": INDEXER})
    cluster.command[0] = arguments.upgrade_from or BINARY
    with cluster.run(), ServerRelays(cluster) as relays:
        faults = FaultSchedule(cluster, relays, arguments.seed, recorder)
        writers = create_writers(faults, arguments)
        searches = arguments.searches and WalledSearches(cluster, arguments.seed, recorder)
        upgrade_cluster(cluster, settings)
        deadline = time.monotonic() + arguments.seconds
        with contextlib.ExitStack() as stack:
            stack.enter_context(repeat_actions([w.run_history for w in writers], recorder))
            stack.enter_context(searches.run_workload() if searches else contextlib.nullcontext())
            if arguments.upgrade_from:
                faults.interrupt_migration()
            while time.monotonic() < deadline:
                time.sleep(3)
                faults.run_round()
            status = writers[0].request_reply("GET", "/v1/status").json()
            recorder.record_event("status", reply=status)
            assert status["gateway_index"]["partitioned"] == arguments.partitioned, status
        faults.destroy_minority()
        stop_event = threading.Event()
        stop_event.set()
        for writer in writers:
            writer.run_history(stop_event)
        if searches:
            for search in searches.searches:
                searches.check_search(search)
            searches.check_planted_errors()
            stores = {"backup_stores": settings["backup_stores"]}
            with start_single_server(cluster, "target", stores) as target:
                writers[-1].check_restore(target)
        check_files(cluster, recorder)


def main():
    arguments = parse_arguments()
    arguments.directory.mkdir(parents=True)
    recorder = Recorder(arguments.directory / "events.jsonl")
    try:
        run_soak(arguments, recorder)
    except Exception:
        recorder.report_error(traceback.format_exc())
    print(json.dumps(recorder.counts, indent=1, sort_keys=True))
    print(len(recorder.errors), "errors")
    return bool(recorder.errors)


if __name__ == "__main__":
    sys.exit(main())
