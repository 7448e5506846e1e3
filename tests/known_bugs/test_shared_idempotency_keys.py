"""The idempotency keys that `sealdex add` shares among writers without a restriction."""

import functools
import hashlib

import pytest
from added_files import create_walled_file, hash_text
from harness import write_file
from proxies import start_http_proxy


def find_pending_keys(cluster, api_key, path, source):
    """Return the keys of the pending upload of `path`, and of the start of its block."""
    target_hash = int(hash_text(f'"{path}" {source}')[8:], 16)
    key = hash_text(f"uploads of {hashlib.sha256(path.read_bytes()).hexdigest()} as {target_hash}")
    query = {"bucket": int(key[-2:], 16), "fingerprints": [key + 16 * "0"]}
    reply = cluster.request_json("POST", "/v1/added-files/find", query, api_key=api_key)
    return [
        {"upload": f"sealdex-add-{key}{value[24:]}", "block": f"sealdex-add-block-{value[16:24]}"}
        for value in reply["fingerprints"]
    ]


def set_unrelated_wall(cluster):
    cluster.run_cli("wall", "set", "conflict", "--deny=client:other", "--everyone")


@pytest.mark.parametrize("trigger", ["/added-files/insert", "/documents/"])
def test_unrelated_wall_does_not_fail_a_running_add(cluster, directory, trigger):
    """The wall precedes either the start of the block or its first upload."""
    api_key = cluster.create_api_key("nightly", "--scope=write")
    paths = [write_file(directory / f"drive/{index}.txt", f"lease {index}") for index in range(5)]
    set_wall_once = functools.cache(lambda: set_unrelated_wall(cluster))

    def set_wall(method, request_path):
        if method != "GET" and trigger in request_path:
            set_wall_once()

    url = start_http_proxy(cluster.gateway, on_request=set_wall)
    cluster.run_cli("add", paths[0].parent, "--sync", "--api-key", api_key, url=url)
    assert set_wall_once.cache_info().currsize == 1
    assert cluster.search_ids("lease") == set(map(str, paths))
    cluster.run_cli("delete", paths[0])
    cluster.run_cli("add", paths[0].parent, "--sync")
    assert cluster.get_labels(paths[0]) is None


@pytest.mark.parametrize("resumer", ["nightly", "admin"])
def test_documents_stay_deleted_if_an_add_is_interrupted_after_its_first_wall(
    cluster, directory, resumer
):
    option = "--api-key=" + cluster.create_api_key("nightly", "--scope=write")
    paths = [write_file(directory / f"drive/{name}", name) for name in "abc"]

    def interrupt_command(method, request_path):
        if method == "PUT" and request_path.endswith("b"):
            set_unrelated_wall(cluster)
        elif method == "PUT" and request_path.endswith("c"):
            cluster.kill_process(cluster.gateway)

    url = start_http_proxy(cluster.gateway, interrupt_command)
    options = ["--jobs=1", "--retry-seconds=0", option]
    assert cluster.try_cli("add", paths[0].parent, *options, url=url).returncode
    cluster.restart_process(cluster.gateway)
    cluster.wait_until_ready()
    for path in paths[:2]:
        assert cluster.get_labels(path) is not None
        cluster.run_cli("delete", path)
    result = cluster.try_cli("add", paths[0].parent, "--sync", *[option] * (resumer == "nightly"))
    assert "an interrupted command may have stored it" in result.stderr
    assert [cluster.get_labels(path) for path in paths[:2]] == [None, None]


@pytest.mark.parametrize("kind", ["upload", "block"])
def test_writer_behind_a_wall_cannot_use_the_key_of_a_pending_upload(
    cluster, directory, walled_key, kind
):
    path, source = create_walled_file(cluster, directory)
    status_codes = []

    def use_key(*_):
        if not status_codes:
            for keys in find_pending_keys(cluster, walled_key, path, source):
                options = {"api_key": walled_key, "headers": {"Idempotency-Key": keys[kind]}}
                status_codes.append(
                    cluster.get_status_code("PUT", "/v1/documents/own", {"text": ""}, **options)
                )

    url = start_http_proxy(cluster.gateway, on_reply=use_key)
    cluster.run_cli("add", path.parent, "--sync", url=url)
    assert set(status_codes) == {403}
    assert cluster.get_labels(path) == ["client:acme"]


def test_writer_behind_a_wall_cannot_replay_or_look_up_a_shared_key(cluster, walled_key):
    body = {"keywords": ["client:acme"], "text": "we offer 7"}
    headers = {"Idempotency-Key": "sealdex-add-used"}
    cluster.request_json("PUT", "/v1/documents/offer", body, headers=headers)
    cluster.put_document("own", "notes", api_key=walled_key, headers={"Idempotency-Key": "own"})
    for key in ["sealdex-add-used", "sealdex-add-unused"]:
        options = {"api_key": walled_key, "headers": {"Idempotency-Key": key}}
        for path in ["/v1/documents/offer", "/v1/documents/own"]:
            assert cluster.get_status_code("PUT", path, body, **options) == 403
        query = ("POST", "/v1/added-files/applied", {"keys": [key]})
        assert cluster.get_status_code(*query, api_key=walled_key) == 403
    query = ("POST", "/v1/added-files/applied", {"keys": ["own", "sealdex-add-used"]})
    assert cluster.request_json(*query)["keys"] == ["sealdex-add-used"]


@pytest.mark.parametrize(
    "callers", [("walled", "walled"), ("walled", "admin"), ("admin", "walled")]
)
def test_document_stays_deleted_if_a_restricted_writer_starts_or_resumes_an_add(
    cluster, directory, walled_key, callers
):
    paths = [write_file(directory / f"drive/{name}", name) for name in ["first", "second"]]
    starter, resumer = ([f"--api-key={walled_key}"] * (name == "walled") for name in callers)

    def kill_gateway(method, request_path):
        if method == "PUT" and request_path.endswith("second"):
            cluster.kill_process(cluster.gateway)

    url = start_http_proxy(cluster.gateway, kill_gateway)
    options = ["--jobs=1", "--retry-seconds=0", *starter]
    assert cluster.try_cli("add", paths[0].parent, *options, url=url).returncode
    cluster.restart_process(cluster.gateway)
    cluster.wait_until_ready()
    assert cluster.get_labels(paths[0]) is not None
    cluster.run_cli("delete", paths[0])
    result = cluster.try_cli("add", paths[0].parent, "--sync", *resumer)
    assert cluster.get_labels(paths[0]) is None
    if starter == resumer:
        assert result.returncode == 0
        assert cluster.get_labels(paths[1]) is not None
    else:
        assert "an interrupted command may have stored it" in str(result.stderr)
