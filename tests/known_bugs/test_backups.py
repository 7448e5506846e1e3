"""Restores, exports, upgrades and key files."""

import json
import os
import signal
import subprocess

import pytest
from harness import (
    BINARY,
    MIB,
    check_behavior,
    known_bug,
    run_binary,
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
    content = b"\0" + os.urandom(48 * MIB)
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
        cluster.upload_file(f"{index}.bin", b"\0" + os.urandom(2 * MIB))
    backup, header_size = bytearray(cluster.send_request("GET", "/v1/backup").content), 25
    first_frame_size = int.from_bytes(backup[header_size : header_size + 4], "little")
    backup[header_size + 4 + first_frame_size + 3] ^= 0x10
    status = cluster.get_status_code("POST", "/v1/restore", bytes(backup))
    check_behavior(status == 400, status)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_terminated_export_leaves_no_file(cluster, directory, number):
    cluster.import_documents({"id": str(i), "text": "secret " * 10_000} for i in range(400))
    (output_directory := directory / "output").mkdir()
    command = [BINARY, "export", output_directory / "all.jsonl"]
    process = cluster.spawn_child(command, env=os.environ | cluster.build_variables())
    while process.poll() is None and not os.listdir(output_directory):
        pass
    process.send_signal(number)
    process.wait()
    assert os.listdir(output_directory) in ([], ["all.jsonl"])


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


def test_add_waits_for_the_index_rebuild(start_cluster, directory):
    unpack_fixture("fab3d6f", directory)
    # This only keeps the rebuild pending.
    update_gateway_settings(directory / "cluster/gateway-1", {"indexer": {"enabled": False}})
    cluster = start_cluster()
    cluster.put_document("note", "rent")
    write_file(directory / "drive/lease.txt", "lease")
    command = [BINARY, "add", directory / "drive", "--retry-seconds=2"]
    variables = os.environ | cluster.build_variables()
    process = cluster.spawn_child(command, env=variables, stderr=subprocess.PIPE)
    assert b"waiting: " in process.stderr.readline()
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(timeout=5)
    process.send_signal(signal.SIGSTOP)
    update_gateway_settings(directory / "cluster/gateway-1", {"indexer": {"enabled": True}})
    cluster.restart_process(cluster.gateway)
    cluster.wait_until_ready()
    process.send_signal(signal.SIGCONT)
    assert process.wait() == 0, process.stderr.read()
    assert cluster.get_labels(directory / "drive/lease.txt") == []


@known_bug("second-release-opens-migrated-data")
def test_log_has_a_version_that_the_second_release_refuses(cluster, directory):
    fixture = unpack_fixture("fab3d6f", directory / "fixture")
    old_header, new_header = (
        (root / "server-1/data/log/identity").read_bytes()[:8]
        for root in [fixture / "cluster", cluster.directory]
    )
    assert old_header.endswith(b"\6")
    check_behavior(new_header != old_header, new_header)


@known_bug("protect-key-leaves-link-target")
def test_protect_key_encrypts_the_target_of_a_link(directory):
    target, link = directory / "secret.key", directory / "master.key"
    assert run_binary("create-key", target).returncode == 0
    link.symlink_to(target)
    key = json.loads(target.read_text())["key"]
    variables = {"SEALDEX_PASSPHRASE": "correct horse"}
    result = run_binary("protect-key", "--passphrase", link, variables=variables)
    check_behavior(result.returncode != 0 or key not in target.read_text(), "the key is plaintext")


@known_bug("passphrase-file-keeps-bom")
def test_byte_order_mark_is_no_part_of_the_passphrase(directory):
    path = write_file(directory / "passphrase.txt", "\ufeffcorrect horse\r\n")
    key_path, variables = directory / "master.key", {"SEALDEX_PASSPHRASE_FILE": str(path)}
    assert run_binary("create-key", "--passphrase", key_path, variables=variables).returncode == 0
    arguments = ["--servers=127.0.0.1:7800", "--master-key", key_path, "--passphrase"]
    variables = {"SEALDEX_PASSPHRASE": "correct horse"}
    result = run_binary("init", directory / "recovery", *arguments, variables=variables)
    check_behavior(result.returncode == 0, result.stderr)


@known_bug("old-backup-revives-released-hold")
def test_hold_that_the_second_release_released_stays_released(start_cluster, directory):
    unpack_fixture("fab3d6f-released-hold", directory)
    cluster = start_cluster()
    assert "settled" not in cluster.run_cli("hold", "list")
    cluster.run_cli("restore", directory / "cluster.backup")
    holds = cluster.run_cli("hold", "list")
    check_behavior("settled" not in holds, holds)
