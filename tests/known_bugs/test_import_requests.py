"""No request of an import revives what was deleted meanwhile, or deletes what an export omits."""

import io
import os
import signal
import subprocess
import zipfile

import pytest
from harness import BINARY, MIB, check_behavior, encode_lines, wait_until, write_file

HEAD = "From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\nTo: b@a.example\nSubject: Note\n\n"
PARENT_HEADERS = {"Sealdex-Parent-Key": "parent"}


def upload_mailbox(cluster, *texts):
    cluster.upload_file("inbox.mbox", "".join(f"{HEAD}{text}\n\n" for text in texts).encode())


def begin_import_of_export(cluster):
    """Send the first request of an import, and return a function that sends the export."""
    export = cluster.run_cli("export").encode()
    first_lines = encode_lines([{"id": "first", "text": "lease"}])
    cluster.request_json("POST", "/v1/import", first_lines, headers=PARENT_HEADERS)
    return lambda: cluster.request_json("POST", "/v1/import", export, headers=PARENT_HEADERS)


@pytest.mark.parametrize("is_by_query", [False, True])
def test_later_request_keeps_the_deletion_of_a_member(start_cluster, is_by_query):
    cluster = start_cluster(1)
    upload_mailbox(cluster, "erased", "kept")
    send_export = begin_import_of_export(cluster)
    if is_by_query:
        body = {"query": "erased", "expected_count": 1}
        cluster.request_json("POST", "/v1/delete-by-query", body)
    else:
        cluster.run_cli("delete", *cluster.search_ids("erased"))
    assert not cluster.search_ids("erased")
    send_export()
    revived_ids = cluster.search_ids("erased")
    check_behavior(not revived_ids, revived_ids)


def test_later_request_keeps_the_deletion_of_a_container_whose_id_is_reused(start_cluster):
    cluster = start_cluster(1)
    upload_mailbox(cluster, "erased")
    send_export = begin_import_of_export(cluster)
    cluster.run_cli("delete", "inbox.mbox")
    upload_mailbox(cluster, "other")
    assert not cluster.search_ids("erased")
    send_export()
    revived_ids = cluster.search_ids("erased")
    check_behavior(not revived_ids, revived_ids)


def test_late_partition_of_a_file_keeps_a_delete(start_cluster, directory):
    cluster = start_cluster(1, 2)
    documents = [{"id": f"d{index}", "text": "erased " * 300} for index in range(100)]
    cluster.import_documents(documents)
    (path := directory / "documents.jsonl").write_bytes(encode_lines(documents))
    paused_id = cluster.gateways[1]["pid"]
    os.kill(paused_id, signal.SIGSTOP)
    variables = os.environ | cluster.build_variables()
    child = cluster.spawn_child([BINARY, "import", path], env=variables, stderr=subprocess.DEVNULL)
    assert wait_until(lambda: len(cluster.request_json("GET", "/v1/jobs")["jobs"]) > 1)
    deletes = [{"op": "delete", "id": document["id"]} for document in documents]
    cluster.request_json("POST", "/v1/batch", {"operations": deletes})
    os.kill(paused_id, signal.SIGCONT)
    assert child.wait(180) == 0
    revived_ids = cluster.search_ids("erased")
    check_behavior(not revived_ids, len(revived_ids))


def build_archive(entries):
    """Mark the entry `locked.docx` as encrypted."""
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        for name, content in entries.items():
            archive.writestr(name, content)
            archive.getinfo(name).flag_bits |= name == "locked.docx"
    return output.getvalue()


def test_import_of_an_export_keeps_withheld_bytes(start_cluster, directory):
    def measure_backup():
        response = cluster.send_request("GET", "/v1/backup")
        assert response.status_code == 200
        return len(response.content)

    cluster = start_cluster(1)
    entries = {"a.txt": "erased", "b.txt": "kept"}
    path = write_file(directory / "drive/exhibits.zip", build_archive(entries))
    cluster.run_cli("add", path.parent, "--sync")
    cluster.run_cli("delete", *cluster.search_ids("erased"))
    write_file(path, build_archive(entries | {"locked.docx": os.urandom(2 * MIB)}))
    cluster.run_cli("add", path.parent, "--sync")
    assert measure_backup() > MIB
    cluster.request_json("POST", "/v1/import", cluster.run_cli("export").encode())
    backup_bytes = measure_backup()
    check_behavior(backup_bytes > MIB, backup_bytes)
