"""The retention of the audit log on a real gateway, whose wall clock the tests move."""

import json
import time
from pathlib import Path

import pytest
from harness import wait_until, write_file

RETENTION_DAYS = 3
# Exceeds the interval at which a gateway stores the order of its files and deletes expired ones.
UPKEEP_SECONDS = 13


class AuditedGateway:
    def __init__(self, cluster, directory):
        self.cluster, self.clock_path = cluster, write_file(directory / "clock", "+0")
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        variables = f"LD_PRELOAD={library} FAKETIME_TIMESTAMP_FILE={self.clock_path}"
        variables += " FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1"
        cluster.restart_process(cluster.gateway, f"export {variables}")
        cluster.wait_until_ready()

    def record_search(self, day):
        """Move the clock to `day`, counted from today, and search for that number."""
        write_file(self.clock_path.with_name("next"), f"{day * 86_400:+}").rename(self.clock_path)
        self.cluster.search_ids({"keywords": [f"day:{day}"]})

    def read_days(self):
        """Return the days of the recorded searches, and whether the log counts as complete."""
        lines = self.cluster.send_request("GET", "/v1/audit").text.splitlines()
        *records, last = map(json.loads, lines)
        targets = [r["target"] for r in records if r["operation"] == "search_documents"]
        days = {int(target["keywords"][0].removeprefix("day:")) for target in targets}
        return days, last["summary"]["complete"]


@pytest.fixture
def gateway(start_cluster, directory):
    """Has the records of the days 2 to 5, and has deleted those of 0 and 1."""
    gateway = AuditedGateway(start_cluster(1), directory)
    for day in range(6):
        gateway.record_search(day)
    assert gateway.read_days() == (set(range(6)), True)
    gateway.cluster.request_json("PUT", "/v1/audit/retention", {"days": RETENTION_DAYS})
    assert wait_until(lambda: gateway.read_days() == ({2, 3, 4, 5}, True))
    return gateway


def test_clock_that_was_behind_loses_no_record_early(gateway):
    for day in [-3000, 5]:
        gateway.record_search(day)
        time.sleep(UPKEEP_SECONDS)
    assert gateway.read_days() == ({-3000, 2, 3, 4, 5}, True)


def test_clock_that_was_ahead_loses_one_day_at_most_and_the_log_says_so(gateway):
    for day in [3000, 5]:
        gateway.record_search(day)
        time.sleep(UPKEEP_SECONDS)
    assert gateway.read_days() in [({2, 3, 4, 5, 3000}, True), ({3, 4, 5, 3000}, False)]
