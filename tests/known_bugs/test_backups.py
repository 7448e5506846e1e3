"""Restores, exports, upgrades and key files."""

import contextlib
import os
import pathlib
import random
import signal
import subprocess

import pytest
from harness import (
    BINARY,
    MIB,
    check_behavior,
    known_bug,
    repeat_in_background,
    unpack_fixture,
    update_gateway_settings,
    wait_until,
    write_file,
)
from proxies import start_http_proxy


def test_export_of_earlier_release_imports_over_its_held_documents(cluster, directory):
    fixture = unpack_fixture("fab3d6f-reindexing", directory / "fixture")
    cluster.run_cli("import", fixture / "export.jsonl")
    assert wait_until(lambda: cluster.get_status()["outdated_document_count"] == 0)
    assert cluster.search_ids("$500") == {"invoice.eml"}
    cluster.run_cli("hold", "create", "invoice", "$500")
    content = (fixture / "export.jsonl").read_bytes()
    for is_atomic in ["true", "false"]:
        cluster.request_json("POST", f"/v1/import?atomic={is_atomic}", content)
        assert wait_until(lambda: cluster.get_status()["outdated_document_count"] == 0)
        assert cluster.search_ids("$500") == {"invoice.eml"}


def test_export_of_large_file_is_imported(start_cluster, directory):
    cluster = start_cluster(settings={"memory_budget_bytes": 1024 * MIB})
    content = b"\0\0" + os.urandom(48 * MIB)
    cluster.upload_file("video.bin", content)
    cluster.run_cli("export", directory / "all.jsonl")
    restricted_key = cluster.create_api_key("loader", "--scope=write", "--deny=client:orion")
    for api_key in [cluster.api_key, restricted_key]:
        cluster.run_cli("delete", "video.bin")
        cluster.run_cli("import", directory / "all.jsonl", "--api-key", api_key)
        assert cluster.send_request("GET", "/v1/documents/video.bin/content").content == content


def test_backup_with_damaged_frame_length_gets_400(start_cluster):
    cluster = start_cluster(settings={"memory_budget_bytes": 256 * MIB})
    for index in range(30):
        cluster.upload_file(f"{index}.bin", b"\0\0" + os.urandom(2 * MIB))
    backup, header_size = bytearray(cluster.send_request("GET", "/v1/backup").content), 25
    first_frame_size = int.from_bytes(backup[header_size : header_size + 4], "little")
    backup[header_size + 4 + first_frame_size + 3] ^= 0x10
    status = cluster.get_status_code("POST", "/v1/restore", bytes(backup))
    check_behavior(status == 400, status)


def has_written_file(process, directory):
    """Whether `process` has a nonempty file open under `directory`, with or without a name."""
    with contextlib.suppress(OSError):
        for link in pathlib.Path(f"/proc/{process.pid}/fd").iterdir():
            if link.readlink().is_relative_to(directory) and link.stat().st_size > 0:
                return True
    return False


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_terminated_export_leaves_no_file(cluster, directory, number):
    cluster.import_documents({"id": str(i), "text": "secret " * 10_000} for i in range(400))
    (output_directory := directory / "output").mkdir()
    command = [BINARY, "export", output_directory / "all.jsonl"]
    process = cluster.spawn_child(command, env=os.environ | cluster.build_variables())
    while process.poll() is None and not has_written_file(process, output_directory):
        pass
    process.send_signal(number)
    process.wait()
    assert wait_until(lambda: os.listdir(output_directory) in ([], ["all.jsonl"]), 20)
    assert all(path.read_bytes().count(b"\n") == 400 for path in output_directory.iterdir())


def test_export_that_is_killed_while_it_unpacks_leaves_no_file(cluster, directory):
    cluster.import_documents({"id": str(i), "text": "secret"} for i in range(2000))
    (output_directory := directory / "output").mkdir()
    command = [BINARY, "export", "--query", "secret", output_directory / "matches"]
    process = cluster.spawn_child(command, env=os.environ | cluster.build_variables())
    while process.poll() is None and not any(output_directory.glob("*/*")):
        pass
    process.kill()
    process.wait()
    assert wait_until(lambda: os.listdir(output_directory) in ([], ["matches"]), 20)


def test_export_under_nohup_survives_a_hangup(cluster, directory):
    cluster.put_document("memo", "lease")

    def send_hangup(*_):
        wait_until(lambda: processes)
        processes[0].send_signal(signal.SIGHUP)

    processes = []
    variables = cluster.build_variables(start_http_proxy(cluster.gateway, send_hangup))
    command = ["nohup", BINARY, "export", directory / "all.jsonl"]
    processes.append(cluster.spawn_child(command, env=os.environ | variables, cwd=directory))
    assert processes[0].wait() == 0


def check_source_listing(cluster):
    api_key = cluster.create_api_key("associate-2", "--scope=read", "--deny=client:orion")
    for name, label in [("a/open", "x:y"), ("a/b/walled", "client:orion"), ("ab/other", "x:y")]:
        form = {"keyword": label, "source": f"host:/{name}"}
        files = {"file": ("lease.txt", b"lease")}
        path = "/v1/documents/" + name.rpartition("/")[2]
        cluster.request_json("PUT", path, data=form, files=files)
    assert cluster.get_status_code("POST", "/v1/search", {"query": "x:y"}) == 503
    assert cluster.search_ids({"source": "host:/a"}) == {"open", "walled"}
    assert cluster.search_ids({"source": "host:/a/"}, api_key=api_key) == {"open"}
    assert cluster.search_ids({"source": "host:/ab", "limit": 1, "count": False}) == {"other"}


def test_add_waits_for_the_index_rebuild(start_cluster, directory):
    unpack_fixture("fab3d6f", directory)
    # This only keeps the rebuild pending.
    update_gateway_settings(directory / "cluster/gateway-1", {"indexer": {"enabled": False}})
    cluster = start_cluster()
    check_source_listing(cluster)
    # The fixture has a wall, so `add` also searches for the labels of the directory.
    cluster.put_document("note", "rent")
    write_file(directory / "drive/lease.txt", "lease")
    result = cluster.try_cli("add", directory / "drive", "--retry-seconds=1", timeout=60)
    assert result.returncode == 1 and "being rebuilt" in result.stderr, result.stderr
    command = [BINARY, "add", directory / "drive"]
    variables = os.environ | cluster.build_variables()
    process = cluster.spawn_child(command, env=variables, stderr=subprocess.PIPE)
    assert b"waiting: " in process.stderr.readline()
    with pytest.raises(subprocess.TimeoutExpired):
        # Ordinary retries end after 20 s.
        process.wait(timeout=25)
    process.send_signal(signal.SIGSTOP)
    update_gateway_settings(directory / "cluster/gateway-1", {"indexer": {"enabled": True}})
    cluster.restart_process(cluster.gateway)
    cluster.wait_until_ready()
    process.send_signal(signal.SIGCONT)
    assert process.wait() == 0, process.stderr.read()
    assert cluster.get_labels(directory / "drive/lease.txt") == []


def test_log_has_a_version_that_the_second_release_refuses(cluster, directory):
    fixture = unpack_fixture("fab3d6f", directory / "fixture")
    old_header, new_header = (
        (root / "server-1/data/log/identity").read_bytes()[:8]
        for root in [fixture / "cluster", cluster.directory]
    )
    assert old_header.endswith(b"\6")
    check_behavior(new_header != old_header, new_header)


def test_restore_finishes_while_documents_gain_a_walled_label(cluster):
    cluster.import_documents({"id": str(index), "text": "lease"} for index in range(20_000))
    backup = cluster.send_request("GET", "/v1/backup").content
    cluster.run_cli("wall", "set", "acme", "--deny", "client:acme", "--everyone")
    labelled_ids = set()

    def add_label(_, index):
        change = {"add_keywords": ["client:acme"]}
        if cluster.send_request("PATCH", f"/v1/documents/{index}", change).status_code == 200:
            labelled_ids.add(str(index))

    with repeat_in_background(add_label, 0.005):
        assert wait_until(lambda: labelled_ids, 30)
        response = cluster.send_request("POST", "/v1/restore", backup)
    check_behavior(response.status_code == 200, response.text)
    check_behavior(labelled_ids <= cluster.search_ids("client:acme"), "a label was lost")


def unpack_reused_names(start_cluster, directory):
    """Five nightly backups of one more document each: Sunday to Tuesday, Sunday and Monday."""
    unpack_fixture("b6d62bf-reused-names", directory)
    paths = [directory / f"{day}.backup" for day in ("sunday", "monday", "tuesday")]
    for path in paths:
        os.utime(path, (0, 0))
    return start_cluster(1, options=["--master-key", directory / "master.key"]), paths


def count_memos(cluster):
    return len(cluster.search_ids({"query": "memo", "allow_outdated": True}))


def test_restore_notices_newer_files_of_the_third_release(start_cluster, directory):
    cluster, paths = unpack_reused_names(start_cluster, directory)
    result = cluster.try_cli("restore", *paths)
    assert result.returncode == 1 and "generation 2 was not taken since" in result.stderr
    assert count_memos(cluster) == 0
    cluster.run_cli("restore", "--assume-order", *paths)
    assert count_memos(cluster) == 3
    cluster.run_cli("restore", *paths[:2])
    assert count_memos(cluster) == 5


def test_restore_notices_a_later_modification_of_an_untimed_base(start_cluster, directory):
    cluster, paths = unpack_reused_names(start_cluster, directory)
    os.utime(paths[0], (0, 24 * 3600))
    result = cluster.try_cli("restore", *paths[:2])
    assert result.returncode == 1 and "sunday.backup was modified after" in result.stderr
    cluster.run_cli("restore", "--assume-order", *paths[:2])
    assert count_memos(cluster) == 5


@known_bug("old-backup-revives-released-hold")
def test_hold_that_the_second_release_released_stays_released(start_cluster, directory):
    unpack_fixture("fab3d6f-released-hold", directory)
    cluster = start_cluster()
    assert "settled" not in cluster.run_cli("hold", "list")
    cluster.run_cli("restore", directory / "cluster.backup")
    holds = cluster.run_cli("hold", "list")
    check_behavior("settled" not in holds, holds)


def test_restore_quarantines_a_deleted_document_whose_id_was_used_again(cluster):
    walled_key = cluster.create_api_key("associate", "--deny=client:acme")
    cluster.put_document("scan", "merger")
    backup = cluster.send_request("GET", "/v1/backup").content
    cluster.run_cli("label", "scan", "--add", "client:acme")
    cluster.run_cli("delete", "scan")
    cluster.put_document("scan", "menu")
    cluster.request_json("POST", "/v1/restore", backup)
    assert cluster.search_ids("merger") == {"scan"}
    check_behavior(not cluster.search_ids("merger", api_key=walled_key), "the wall is passed")


@pytest.mark.parametrize("is_deleted_by_id", [True, False])
def test_trusted_restore_gives_a_returning_member_the_walled_label_of_its_container(
    cluster, walled_key, is_deleted_by_id
):
    message = "From a@a.example Thu Mar  4 10:00:00 2021\nFrom: a@a.example\nSubject: {}\n\n"
    kept = (message.format("agenda") + message.format("menu")).encode()
    cluster.upload_file("a.mbox", kept + message.format("merger").encode())
    backup = cluster.send_request("GET", "/v1/backup").content
    (member_id,) = cluster.search_ids("merger")
    if is_deleted_by_id:
        cluster.run_cli("delete", member_id)
    else:
        cluster.upload_file("a.mbox", kept)
    cluster.run_cli("label", "a.mbox", "--add", "client:acme")
    assert not cluster.search_ids("merger")
    cluster.request_json("POST", "/v1/restore?trust_labels=true", backup)
    assert cluster.get_labels(member_id) == ["client:acme"]
    assert not cluster.search_ids("merger OR agenda", api_key=walled_key)


def test_label_of_a_partly_restored_mailbox_reaches_its_other_members(start_cluster, directory):
    (directory / "nas").mkdir()
    (directory / "nas/.sealdex-store").touch()
    settings = {"backup_stores": {"nas": {"directory": str(directory / "nas")}}}
    source = start_cluster(1, name="source", settings=settings)
    head = "From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\nSubject: Note\n\nlease "
    # Punctuation adds no terms, and is too large for one part even if it is compressed.
    bodies = ["".join(random.choices("!#&()*+,;<=>?[]^{|}~\n", k=MIB)) for _ in range(12)]
    source.upload_file("a.mbox", "".join(f"{head}{body}\n\n" for body in bodies).encode())
    api_key = source.create_api_key("associate")
    source.run_cli("wall", "set", "conflict", "--deny=client:acme", "--person=associate")
    source.run_cli("compact")
    source.run_cli("backup", "--store=nas", "full")

    key_option = f"--master-key={source.directory}/gateway-1/master.key"
    target = start_cluster(1, name="target", options=[key_option], settings=settings)
    # The largest file has the mailbox, and the next one only members.
    path = sorted(directory.glob("nas/full/*/*"), key=lambda path: path.stat().st_size)[-2]
    job = target.request_json("POST", "/v1/restore-jobs", {"store": "nas", "name": "full"})
    path.rename(directory / "hidden")
    assert wait_until(lambda: target.get_labels("a.mbox") is not None)
    target.run_cli("job", "cancel", str(job["id"]))
    assert len(target.search_ids("lease")) < len(bodies)
    target.run_cli("label", "a.mbox", "--add", "client:acme")
    (directory / "hidden").rename(path)
    target.run_cli("restore", "--store=nas", "full")
    visible_ids = target.search_ids("lease", api_key=api_key)
    check_behavior(not visible_ids, visible_ids)
