"""The collection of packs frees dead contents, and keeps all that a request can still reach."""

import base64
import io
import json
import os
import signal
import time
import zipfile

import httpx
import pytest
from harness import MIB, encode_lines, repeat_in_background, wait_until, write_file

FILE_BYTES = 300_000
SHORT_DEADLINE = {"indexer": {"purge_deadline_seconds": 8}}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, 2, settings=SHORT_DEADLINE)


def generate_files(names, byte_count=FILE_BYTES):
    """Return texts that compress to about three quarters."""
    return {name: base64.encodebytes(os.urandom(byte_count * 3 // 4)) for name in names}


def encode_texts(files):
    return encode_lines({"id": name, "text": text.decode()} for name, text in files.items())


def store_in_one_pack(cluster, files):
    cluster.request_json("POST", "/v1/import", encode_texts(files))


def delete_documents(cluster, document_ids):
    operations = [{"op": "delete", "id": document_id} for document_id in document_ids]
    cluster.request_json("POST", "/v1/batch", {"operations": operations})


def get_stored_bytes(cluster):
    return cluster.get_status()["contents"]["stored_bytes"]


def wait_for_collection(cluster, max_bytes):
    assert wait_until(lambda: get_stored_bytes(cluster) <= max_bytes), cluster.get_status()


def read_content(cluster, document_id):
    path, parameters = "/v1/documents/-/content", {"id": document_id}
    response = cluster.send_request("GET", path, params=parameters)
    assert response.status_code == 200, (document_id, response.text)
    return response.content


def check_contents(cluster, files):
    assert [name for name in files if read_content(cluster, name) != files[name]] == []


def encode_archive(files):
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, content in files.items():
            archive.writestr(name, content)
    return buffer.getvalue()


def test_moved_files_and_members_keep_their_contents(cluster, directory):
    drive = directory / "drive"
    files = generate_files(f"{index}.txt" for index in range(12))
    members = generate_files(f"member-{index}.txt" for index in range(4))
    for name, content in (files | {"exhibits.zip": encode_archive(members)}).items():
        write_file(drive / "0" / name, content)
    cluster.run_cli("add", drive, "--sync", "--keyword=drive:one")
    uploaded_bytes = cluster.get_status()["contents"]["uploaded_bytes"]
    for step in range(1, 4):
        (drive / str(step - 1)).rename(drive / str(step))
        cluster.run_cli("add", drive, "--sync", "--keyword=drive:one")
        ids = {name.rsplit("/", 1)[1]: name for name in cluster.search_ids("drive:one")}
        # Deleting a member also deletes the bytes of the archive.
        deleted = [files.popitem()[0], files.popitem()[0], members.popitem()[0]]
        delete_documents(cluster, [ids[name] for name in deleted])
        stored_bytes = get_stored_bytes(cluster)
        cluster.request_json("POST", "/v1/compact")
        assert get_stored_bytes(cluster) < stored_bytes
        check_contents(cluster, {ids[name]: text for name, text in (files | members).items()})
    assert cluster.get_status()["contents"]["uploaded_bytes"] == uploaded_bytes


def test_export_that_spans_collections_has_its_snapshot(cluster):
    files = generate_files((f"old-{index}" for index in range(12)), 4 * MIB)
    for name, content in files.items():
        cluster.upload_file(name, b"\0\0" + content)
    headers = {"Authorization": f"Bearer {cluster.api_key}"}
    with cluster.client.stream("GET", f"{cluster.url}/v1/export", headers=headers) as response:
        delete_documents(cluster, files)
        stored_bytes = get_stored_bytes(cluster)
        # This is uploaded after the snapshot, so the export does not keep it.
        later = generate_files(f"later-{index}" for index in range(4))
        store_in_one_pack(cluster, later)
        delete_documents(cluster, later)
        wait_for_collection(cluster, stored_bytes)
        lines = [json.loads(line) for line in response.iter_lines()]
    exported = {line["id"]: base64.b64decode(line["file"]["content_base64"])[2:] for line in lines}
    assert exported == files
    wait_for_collection(cluster, 0)


def test_import_that_spans_collections_keeps_its_contents(start_cluster):
    settings = {"indexer": SHORT_DEADLINE["indexer"] | {"import_chunk_bytes": MIB}}
    cluster = start_cluster(3, 2, settings=settings)
    imported = {}

    def generate_body():
        for step in range(3):
            files = generate_files(f"imported-{step}-{index}" for index in range(20))
            imported.update(files)
            yield encode_texts(files)
            cluster.upload_file("dead", b"\0\0" + os.urandom(20 * MIB))
            delete_documents(cluster, ["dead"])
            wait_for_collection(cluster, 20 * MIB)

    headers = {"Authorization": f"Bearer {cluster.api_key}"}
    url = cluster.gateways[1]["url"].rstrip("/") + "/v1/import"
    with httpx.Client(timeout=180, trust_env=False) as client:
        response = client.post(url, content=generate_body(), headers=headers)
    assert response.status_code == 200, response.text
    cluster.request_json("POST", "/v1/compact")
    check_contents(cluster, imported)


def test_label_changes_of_a_paused_gateway_revive_no_collected_content(cluster):
    files = generate_files(f"{index}" for index in range(8))
    store_in_one_pack(cluster, files)
    kept = {"0": files["0"]}

    def change_label(thread_index, call_index):
        change = {"add_keywords": [f"review:{call_index}"]}
        cluster.send_request("PATCH", f"/v1/documents/{thread_index}", change, gateway_index=1)

    with repeat_in_background(change_label, 0.001, len(files)):
        time.sleep(1)
        os.kill(cluster.gateways[1]["pid"], signal.SIGSTOP)
        try:
            replaced = generate_files(files.keys() - kept.keys(), 1000)
            for name, content in replaced.items():
                cluster.put_document(name, content.decode())
            wait_for_collection(cluster, FILE_BYTES)
        finally:
            os.kill(cluster.gateways[1]["pid"], signal.SIGCONT)
        time.sleep(1)
    check_contents(cluster, kept | replaced)
