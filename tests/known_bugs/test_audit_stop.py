"""The end of the audit log across a stop."""

from pathlib import Path

from harness import TIMEOUT_SECONDS, Cluster, check_behavior, known_bug


@known_bug("stop-leaves-audit-end-unstored", is_race=True)
def test_records_that_are_deleted_after_a_graceful_stop_are_reported(directory):
    with Cluster(directory / "cluster").run() as cluster:
        for index in range(5):
            cluster.search_ids(f"word{index}")
        supervisor = cluster.children[0]
        supervisor.terminate()
        supervisor.wait(TIMEOUT_SECONDS)
    path = max(Path(cluster.gateway["data_dir"], "audit").iterdir())
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:-3]))
    (directory / "cluster/cluster.json").unlink(missing_ok=True)
    with Cluster(directory / "cluster").run() as cluster:
        result = cluster.try_cli("audit", "read")
    check_behavior("incomplete" in result.stderr, result.stderr)
