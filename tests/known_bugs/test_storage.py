"""Repair, checks and monitoring that miss a fault of a server."""

import contextlib
import os
import shutil
import stat
import subprocess
import time
from pathlib import Path

import psutil
import pytest
from harness import (
    BINARY,
    MIB,
    SMALL_SEGMENTS,
    check_behavior,
    kill_processes,
    known_bug,
    list_processes_of,
    repeat_in_background,
    run_binary,
    unpack_fixture,
    wait_until,
    write_file,
)
from proxies import ServerRelays, find_free_port


def build_documents(document_count, keyword_count=20):
    for index in range(document_count):
        keywords = [f"w{(index * 61 + offset) % 5000}" for offset in range(keyword_count)]
        yield {"id": f"case-{index}", "keywords": keywords}


def create_deployment(directory):
    """Return the bundle of the only server of a new cluster."""
    result = run_binary("init", directory, f"--servers=127.0.0.1:{find_free_port()}")
    assert result.returncode == 0, result.stderr
    return directory / "server-1"


def test_number_of_a_removed_server_is_refused(cluster):
    server = cluster.servers[2]
    cluster.run_cli("node", "remove", "3")
    cluster.erase_disk(server)
    cluster.restart_process(server)
    result = cluster.try_cli("node", "add", "3", server["address"])
    assert result.returncode != 0
    assert "number 3 counts as removed" in str(result.stderr)
    assert len(cluster.get_status()["servers"]) == 2


def test_delete_survives_old_disk_while_its_witnesses_are_down(cluster, directory):
    intact, restored, lagging = cluster.servers
    cluster.put_document("memo", "lease")
    cluster.run_cli("compact")
    cluster.kill_process(lagging)
    cluster.copy_disk(restored, directory / "old-disk")
    assert wait_until(lambda: cluster.get_status_code("DELETE", "/v1/documents/memo") == 200)
    cluster.erase_disk(cluster.gateway)
    cluster.kill_process(intact)
    cluster.erase_disk(restored, directory / "old-disk")
    for process in [restored, lagging, cluster.gateway]:
        cluster.restart_process(process)

    def get_status_text():
        return str(cluster.try_cli("status").stderr)

    assert wait_until(lambda: "waits for server 1" in get_status_text())
    assert cluster.get_status_code("GET", "/v1/documents/memo") == 503
    cluster.restart_process(intact)
    assert wait_until(lambda: cluster.get_status_code("GET", "/v1/documents/memo") == 404)


def test_majority_restarts_without_a_gateway_that_was_just_revoked(start_cluster):
    cluster = start_cluster(3, 2)
    revoked = cluster.gateways[1]

    def list_revoked_ids():
        gateways = cluster.get_status()["gateways"]
        return [gateway["id"] for gateway in gateways if gateway["url"] == revoked["url"]]

    assert wait_until(list_revoked_ids)
    cluster.put_document("memo", "lease")
    (gateway_id,) = list_revoked_ids()
    cluster.kill_process(revoked)
    cluster.run_cli("node", "revoke-gateway", gateway_id)
    for process in [*cluster.servers, cluster.gateway]:
        cluster.kill_process(process)
    for process in [*cluster.servers[:2], cluster.gateway]:
        cluster.restart_process(process)
    assert wait_until(lambda: cluster.get_status_code("GET", "/v1/documents/memo") == 200, 60)


@known_bug("unacknowledged-update-blocks-server")
def test_server_with_an_unacknowledged_update_rejoins(cluster, directory):
    cluster.put_document("memo", "lease")
    intact = cluster.servers[cluster.get_status()["leader"] - 1]
    restored, lagging = (server for server in cluster.servers if server is not intact)
    cluster.kill_process(lagging)
    follower = psutil.Process(restored["pid"])
    follower.suspend()
    shutil.copytree(restored["data_dir"], directory / "old-disk")
    # With a key, the gateway sends the put without a barrier. It commits after the gateway's exit.
    request = ("PUT", "/v1/documents/other", {"text": "letter"})
    cluster.get_status_code(*request, headers={"Idempotency-Key": "key"}, timeout=0.3)
    cluster.kill_process(cluster.gateway)
    follower.resume()
    time.sleep(2)
    cluster.kill_process(intact)
    cluster.erase_disk(restored, directory / "old-disk")
    for process in [restored, lagging, cluster.gateway]:
        cluster.restart_process(process)
    assert wait_until(lambda: cluster.get_status_code("GET", "/v1/documents/other") == 404)
    for _ in range(40):
        cluster.put_document("later", "lease")
    cluster.restart_process(intact)
    has_rejoined = wait_until(lambda: cluster.get_status()["tolerated_server_losses"] == 1, 15)
    check_behavior(has_rejoined, cluster.get_status()["waiting_servers"])


def test_server_is_added_while_another_has_a_full_disk(start_cluster):
    # Without merges each upload stays an object, which server 3 repairs with probability 1/5.
    cluster = start_cluster(settings={"indexer": {"enabled": False}})
    cluster.limit_file_size(cluster.servers[2], 0)
    assert wait_until(lambda: cluster.get_status_code("PUT", "/v1/documents/a", {}) == 200)
    for index in range(30):
        cluster.upload_file(f"{index}.bin", b"\0\0" + os.urandom(MIB))
    try:
        for _ in range(2):
            arguments = ["node", "add", "--cluster-dir", cluster.directory]
            result = run_binary(*arguments, timeout=40)
            assert result.returncode == 0, result.stderr
    except subprocess.TimeoutExpired:
        check_behavior(False, cluster.get_status()["repairs"])
    finally:
        # `node add` starts its server outside the supervisor's process tree.
        kill_processes(list_processes_of(cluster.directory))


def test_search_resumes_when_only_the_gateway_lost_a_replica_group(start_cluster):
    cluster = start_cluster(7, settings=SMALL_SEGMENTS)
    with ServerRelays(cluster) as relays:
        cluster.import_documents(build_documents(2000))
        leader = cluster.servers[cluster.get_status()["leader"] - 1]
        group = cluster.servers[3:6] if leader in cluster.servers[:3] else cluster.servers[:3]
        others = [item for item in cluster.servers if item not in group]

        def list_segment_ids(servers):
            return {path.name.split("-")[0] for path in cluster.list_files("segment", 0, servers)}

        assert list_segment_ids(group) - list_segment_ids(others)
        relays.block_links(cluster.gateway, group)
        search = {"any_of": [[f"w{index}" for index in range(100)]]}
        is_served = wait_until(
            lambda: cluster.get_status_code("POST", "/v1/search", search) == 200, 40
        )
        assert cluster.get_status_code("PUT", "/v1/documents/memo", {}) == 200
    check_behavior(is_served, "every search failed for 40 s")


def test_gateway_that_reaches_one_server_has_no_segment_copied_to_it(start_cluster):
    cluster = start_cluster(7, settings=SMALL_SEGMENTS)
    with ServerRelays(cluster) as relays:
        cluster.import_documents(build_documents(2000))
        target = min(
            cluster.servers, key=lambda item: len(cluster.list_files("segment", 0, [item]))
        )
        relays.block_links(
            cluster.gateway, [item for item in cluster.servers if item is not target]
        )
        paths = cluster.list_files("segment", 0, [target])
        has_copied = wait_until(lambda: cluster.list_files("segment", 0, [target]) - paths, 15)
    check_behavior(not has_copied, "the server copied segments for a gateway without a majority")


def test_gateway_that_reaches_a_majority_and_its_leader_serves(cluster):
    with ServerRelays(cluster) as relays:
        cluster.put_document("memo", "lease")
        leader = cluster.servers[cluster.get_status()["leader"] - 1]
        first, second = (server for server in cluster.servers if server is not leader)
        relays.block_links(leader, [first])
        relays.block_links(first, [leader])
        relays.block_links(cluster.gateway, [second])
        time.sleep(1)
        is_served = wait_until(
            lambda: cluster.get_status_code("PUT", "/v1/documents/memo", {}) == 200, 30
        )
    check_behavior(is_served, "every put failed for 30 s")


def test_follower_that_is_cut_off_from_the_leader_gets_a_snapshot_from_a_peer(cluster):
    with ServerRelays(cluster) as relays:
        cluster.put_document("memo", "lease")
        leader = cluster.servers[cluster.get_status()["leader"] - 1]
        first, second = (server for server in cluster.servers if server is not leader)
        for process in [leader, second, cluster.gateway]:
            relays.block_links(process, [first])
        relays.block_links(first, [leader, second])
        cluster.put_document("later", "lease")
        # This purges the entries on the other servers.
        cluster.try_cli("compact")
        with relays.condition:
            relays.unblock_links()
            relays.block_links(leader, [first])
            relays.block_links(first, [leader])
            relays.block_links(cluster.gateway, [second])
        assert wait_until(lambda: cluster.get_status_code("PUT", "/v1/documents/memo", {}) == 200)


def test_server_rejoins_with_an_unreadable_log_file(cluster):
    cluster.put_document("memo", "lease")
    cluster.run_cli("compact")
    server = cluster.servers[2]
    cluster.kill_process(server)
    path = Path(server["data_dir"], "log/snapshot")
    path.unlink()
    # A read of this file at offset 0 fails with EIO, as that of a bad sector does.
    path.symlink_to("/proc/self/mem")
    cluster.restart_process(server)
    process = cluster.children[-1]
    assert wait_until(lambda: process.poll() is not None or cluster.is_ready())
    check_behavior(process.poll() is None, "the server exited")


def test_founder_keeps_its_marker_until_it_has_formatted(cluster, directory):
    bundle = create_deployment(directory / "deployment")
    assert (bundle / "founder").exists()
    # The directory belongs to another cluster, so the server exits.
    cluster.kill_process(cluster.servers[2])
    result = run_binary("server", bundle, "--data-dir", cluster.servers[2]["data_dir"])
    assert result.returncode != 0
    check_behavior((bundle / "founder").exists(), "the new cluster can never start")


def test_founder_formats_a_directory_that_holds_its_log_file(directory):
    bundle = create_deployment(directory / "deployment")
    log_path = bundle / "data/server.log"
    write_file(log_path, "")
    server = psutil.Popen([BINARY, "server", bundle, "--log-file", log_path])
    try:
        assert wait_until(lambda: not (bundle / "founder").exists())
        assert (bundle / "data/log/identity").exists()
    finally:
        server.kill()
        server.wait()


def test_replica_without_its_trailer_is_reported_or_repaired(start_cluster):
    cluster = start_cluster(settings=SMALL_SEGMENTS)
    cluster.import_documents(build_documents(2000))
    server = cluster.servers[2]
    assert wait_until(lambda: cluster.list_files("segment", 0, [server]))
    cluster.kill_process(server)
    path = min(cluster.list_files("segment", 0, [server]))
    truncated_size = path.stat().st_size - 64
    os.truncate(path, truncated_size)
    cluster.restart_process(server)
    cluster.wait_until_ready()
    assert wait_until(lambda: not cluster.request_json("POST", "/v1/verify")["problems"])
    sizes = []
    with contextlib.suppress(FileNotFoundError):
        sizes = [copy.stat().st_size for copy in path.parent.glob(f"{path.name[:32]}*")]
    check_behavior(sizes == [truncated_size + 64], f"verify passes with the sizes {sizes}")


def test_identity_of_another_server_is_reported_or_repaired(cluster):
    source, target = (Path(server["data_dir"], "log/identity") for server in cluster.servers[1:])
    shutil.copyfile(source, target)
    is_reported = cluster.try_cli("verify").returncode != 0
    check_behavior(is_reported or target.read_bytes() != source.read_bytes(), "verify passes")


def test_refused_data_directory_is_unchanged(directory):
    data_directory = unpack_fixture("0.1.0", directory) / "cluster/server-3/data"
    identity = (data_directory / "log/identity").read_bytes()
    bundle = create_deployment(directory / "deployment")
    assert run_binary("server", bundle, "--data-dir", data_directory).returncode != 0
    is_unchanged = (data_directory / "log/identity").read_bytes() == identity
    check_behavior(is_unchanged, "log/identity was converted")


def test_no_process_outlives_local_that_is_killed_at_its_start(directory):
    command = [BINARY, "local", "--data-dir", directory / "cluster", "--port=0", "--servers=9"]
    supervisor = psutil.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while not (directory / "cluster/server-9/server.log").exists():
            assert supervisor.poll() is None
    finally:
        supervisor.kill()
        supervisor.wait()
    time.sleep(8)
    servers = list_processes_of(directory)
    kill_processes(servers)
    check_behavior(not servers, f"{len(servers)} servers were running")


def test_metrics_answer_while_users_search_without_a_majority(cluster):
    monitor_key = cluster.create_api_key("prometheus", "--scope=monitor")
    keys = [cluster.create_api_key(f"user{index}", "--scope=read") for index in range(40)]

    def send_search(thread_index, _):
        cluster.send_request("POST", "/v1/search", {"query": "lease"}, keys[thread_index % 40])

    statuses = []
    with repeat_in_background(send_search, 1, thread_count=200):
        for server in cluster.servers[:2]:
            cluster.kill_process(server)
        time.sleep(15)
        for _ in range(5):
            statuses.append(cluster.get_status_code("GET", "/metrics", api_key=monitor_key))
    check_behavior(statuses == [200] * 5, statuses)


def test_isolated_gateway_reports_no_stale_document_count(start_cluster):
    cluster = start_cluster(3, 2)
    with ServerRelays(cluster) as relays:
        relays.block_links(cluster.gateway, cluster.servers)
        cluster.put_document("memo", "lease", gateway_index=1)
        response = cluster.send_request("GET", "/v1/status")
    check_behavior(response.json().get("document_count") != 0, "document_count is 0")


def test_replicas_span_zones_while_two_disks_are_full(start_cluster):
    cluster = start_cluster(9, options=["--zones=3"], settings=SMALL_SEGMENTS)
    zones = {server["number"]: server["zone"] for server in cluster.get_status()["servers"]}
    for number in [5, 8]:
        # The server can then write its log, but no file.
        path = Path(cluster.servers[number - 1]["data_dir"], "files")
        shutil.rmtree(path)
        write_file(path, "")
    cluster.import_documents(build_documents(2000))

    def spans_zones():
        zones_by_segment = {}
        for server in cluster.servers:
            for path in cluster.list_files("segment", 0, [server]):
                zones_by_segment.setdefault(path.name[:32], set()).add(zones[server["number"]])
        assert zones_by_segment
        return all(len(segment_zones) > 1 for segment_zones in zones_by_segment.values())

    check_behavior(wait_until(spans_zones, 20), "all replicas of a segment are in one zone")


def test_leader_is_elected_beside_two_quarantined_servers(start_cluster, directory):
    cluster = start_cluster(5)
    for index in range(24):
        cluster.upload_file(f"scan-{index}.bin", b"\0\0" + os.urandom(100_000))
    cluster.run_cli("compact")
    leader = cluster.servers[cluster.get_status()["leader"] - 1]
    lost_follower, *swapped, _ = (server for server in cluster.servers if server is not leader)
    for server in swapped:
        cluster.kill_process(server)
    first, second = (Path(server["data_dir"], "files") for server in swapped)
    first.rename(directory / "files")
    second.rename(first)
    (directory / "files").rename(second)
    for server in swapped:
        cluster.restart_process(server)
    cluster.wait_until_ready()
    assert wait_until(lambda: cluster.try_cli("verify").returncode == 0)
    cluster.kill_process(leader)
    cluster.kill_process(lost_follower)

    def has_new_leader():
        return cluster.get_status()["leader"] not in (None, leader["number"])

    check_behavior(wait_until(has_new_leader, 20), "status reports no leader")


@pytest.mark.parametrize("error_name", ["ENXIO", "ELOOP"])
def test_fragment_that_cannot_be_opened_counts_as_lost_until_it_can(cluster, error_name):
    def has_status(loss_count, faults):
        status = cluster.get_status()
        actual_faults = [server["fault"] for server in status["servers"] if server.get("fault")]
        return (status["tolerated_server_losses"], actual_faults) == (loss_count, faults)

    cluster.upload_file("scan.bin", b"\0\0" + os.urandom(300_000))
    cluster.run_cli("compact")
    assert wait_until(lambda: has_status(1, []))
    path = min(cluster.list_files("fragment", 100_000))
    content = path.read_bytes()
    # Both errors are handled like EACCES, which a test that runs as root cannot cause.
    replacement = path.parent.parent / "replacement"
    if error_name == "ENXIO":
        os.mknod(replacement, stat.S_IFSOCK)
    else:
        replacement.symlink_to(path.name)
    replacement.replace(path)
    # A longer timeout would accept the first scrub, 30 s after the start.
    assert wait_until(lambda: has_status(0, ["cannot open or delete a stored file"]), 20)
    assert cluster.request_json("POST", "/v1/verify")["problems"]

    replacement.write_bytes(content)
    replacement.replace(path)
    assert wait_until(lambda: has_status(1, []))
