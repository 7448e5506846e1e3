"""`sealdex add`, `label`, `get` and `delete`."""

import os
import shutil
import socket
import subprocess

import pytest
from harness import MIB, check_behavior, known_bug, run_binary, write_file
from proxies import open_connection, start_http_proxy, start_thread


@pytest.fixture
def drive(directory):
    write_file(directory / "drive/readme.txt", "public readme")
    return directory / "drive"


def test_sync_keeps_a_document_deleted_after_an_interrupted_add(cluster, drive):
    path = write_file(drive / "a.txt", "harbor lease")

    def kill_gateway(method, request_path):
        if method == "PUT" and "readme" in request_path:
            cluster.kill_process(cluster.gateway)

    url = start_http_proxy(cluster.gateway, kill_gateway)
    assert cluster.try_cli("add", drive, "--jobs=1", "--retry-seconds=1", url=url).returncode
    cluster.restart_process(cluster.gateway)
    cluster.wait_until_ready()
    assert cluster.get_labels(path) is not None
    cluster.run_cli("delete", path)
    cluster.try_cli("add", drive, "--sync", "--delete")
    check_behavior(cluster.get_labels(path) is None, "the deleted document exists")


def test_sync_keeps_a_document_deleted_after_its_directory_is_renamed(cluster, drive):
    path = write_file(drive / "matters/a.txt", "expired record")
    cluster.run_cli("add", drive)
    cluster.run_cli("delete", path)
    path.parent.rename(drive / "closed")
    cluster.try_cli("add", drive, "--sync", "--delete")
    check_behavior(not cluster.search_ids("expired"), "the deleted document exists")


def test_walled_file_that_is_moved_edited_and_renamed_stays_hidden(cluster, drive, directory):
    walled_key = cluster.create_api_key("associate")
    cluster.run_cli("wall", "set", "conflict", "--deny=client:acme", "--person=associate")
    path = write_file(directory / "acme/settlement.txt", "secret terms")
    cluster.run_cli("add", path.parent, "--keyword=client:acme")
    write_file(path.rename(drive / "final.txt"), "secret terms, signed")
    cluster.try_cli("add", drive)
    check_behavior(not cluster.search_ids("secret", api_key=walled_key), "the wall is passed")


def test_restricted_writer_stores_no_moved_and_edited_walled_file(cluster, drive, directory):
    walled_key = cluster.run_cli("api-key", "create", "associate", "--scope=write").strip()
    cluster.run_cli("wall", "set", "conflict", "--deny=client:acme", "--person=associate")
    path = write_file(directory / "acme/settlement.txt", "secret terms")
    cluster.run_cli("add", path.parent, "--keyword=client:acme")
    write_file(path.rename(drive / path.name), "secret terms, signed")
    cluster.try_cli("add", drive, f"--api-key={walled_key}")
    check_behavior(not cluster.search_ids("secret", api_key=walled_key), "the wall is passed")


@pytest.mark.parametrize("is_interrupted", [False, True])
@pytest.mark.parametrize(
    ("added", "synchronized"),
    [
        (["."], ["matters", "closed"]),
        (["matters/open"], ["."]),
        (["matters/open/a.txt", "matters/open/zoning.txt"], ["matters", "closed"]),
    ],
)
def test_moved_file_stays_deleted_for_a_command_of_other_directories(
    cluster, drive, added, synchronized, is_interrupted
):
    path = write_file(drive / "matters/open/a.txt", "expired record")
    for name in ["matters/open/zoning.txt", "matters/y.txt", "closed/x.txt"]:
        write_file(drive / name, name)

    def kill_gateway(method, request_path):
        if is_interrupted and method == "PUT" and "zoning" in request_path:
            cluster.kill_process(cluster.gateway)

    url = start_http_proxy(cluster.gateway, kill_gateway)
    paths = [drive / name for name in added]
    result = cluster.try_cli("add", *paths, "--jobs=1", "--retry-seconds=0", url=url)
    assert bool(result.returncode) == is_interrupted
    if is_interrupted:
        cluster.restart_process(cluster.gateway)
        cluster.wait_until_ready()
    assert cluster.get_labels(path) is not None
    cluster.run_cli("delete", path)
    path.parent.rename(drive / "closed/2024")
    cluster.run_cli("add", *[drive / name for name in synchronized], "--sync")
    assert cluster.get_labels(drive / "closed/2024/zoning.txt") is not None
    check_behavior(not cluster.search_ids("expired"), "the deleted document exists")


def replace_statx(cluster, directory, statement):
    """Return the command's variables with a `statx` that runs the C `statement` on its `result`."""
    code = f"""
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <errno.h>
        #include <sys/stat.h>
        int statx(int parent, const char *path, int flags, unsigned mask, struct statx *result) {{
            typeof(statx) *original = dlsym(RTLD_NEXT, "statx");
            int status = original(parent, path, flags, mask, result);
            if (status == 0) {{ {statement} }}
            return status;
        }}
    """
    source, library = write_file(directory / "statx.c", code), directory / "statx.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    return cluster.build_variables(None) | {"LD_PRELOAD": str(library)}


@pytest.fixture
def environment_without_birth_times(cluster, directory):
    return replace_statx(cluster, directory, "result->stx_mask &= ~STATX_BTIME;")


def test_moved_and_edited_walled_file_fails_after_a_change_of_inode_numbers(
    cluster, drive, directory
):
    path = write_file(directory / "deals/terms.txt", "purchase price")
    write_file(path.with_name("agenda.txt"), "agenda")
    cluster.run_cli("wall", "set", "merger", "--deny=matter:merger", "--everyone")
    cluster.run_cli("add", path.parent, drive, "--sync")
    cluster.run_cli("label", path, "--add=matter:merger")
    cluster.run_cli("add", path.parent, "--sync")
    path.rename(drive / "v2.txt").write_text("revised purchase price")
    variables = replace_statx(cluster, directory, "result->stx_ino += 1000;")
    result = run_binary("add", drive, "--sync", variables=variables)
    assert not cluster.search_ids("revised")
    assert "--keyword matter:merger" in result.stderr


def test_edit_that_keeps_the_size_and_the_times_is_found_by_one_of_30_runs(
    cluster, drive, directory
):
    statement = "result->stx_mtime = result->stx_ctime = (struct statx_timestamp){1};"
    variables = replace_statx(cluster, directory, statement)
    paths = [write_file(drive / f"sub/{index}.txt", f"draft {index}") for index in range(40)]
    other = write_file(drive / "other/a.txt", "notes").parent
    assert run_binary("add", drive, variables=variables).returncode == 0
    for index, path in enumerate(paths):
        path.write_text(f"final {index}")
    counts = []
    for _ in range(30):
        for root in [paths[0].parent, other]:
            assert run_binary("add", root, "--sync", variables=variables).returncode == 0
        counts.append(len(cluster.search_ids("final")))
    assert counts[0] < len(paths) == counts[-1]


@pytest.mark.parametrize("has_birth_times", [False, True])
@pytest.mark.parametrize("synchronized", ["nothing", "move", "copy"])
def test_moved_deleted_file_and_its_copies_stay_deleted(
    cluster, drive, environment_without_birth_times, synchronized, has_birth_times
):
    def add_files(*arguments):
        variables = (
            cluster.build_variables() if has_birth_times else environment_without_birth_times
        )
        result = run_binary("add", *arguments, variables=variables)
        assert result.returncode == 0, result.stderr

    path = write_file(drive / "open/form.txt", "engagement letter")
    add_files(drive)
    cluster.run_cli("delete", path)
    moved = path.rename(drive / "closed.txt")
    if synchronized == "move":
        add_files(drive, "--sync")
    shutil.copy2(moved, path)
    if synchronized == "copy":
        add_files(path.parent, "--sync")
    copy = shutil.copy(moved, drive / "letter.txt")
    for _ in range(2):
        add_files(drive, "--sync")
        assert not cluster.search_ids("engagement")
    add_files(copy)
    add_files(drive, "--sync")
    assert cluster.search_ids("engagement") == {str(copy)}


def test_swap_of_equal_files_into_a_hold_leaves_one_document_for_each_file(cluster, drive):
    contents = {"a1": "lease", "a2": "lease", "b1": "merger", "b2": "merger"}
    paths = [write_file(drive / name, word) for name, word in contents.items()]
    cluster.run_cli("add", drive)
    for path in paths:
        cluster.run_cli("label", path, f"--add=tag:{path.name}")
    query = "(tag:a1 AND tag:a2 AND lease) OR (tag:b1 AND tag:b2 AND merger)"
    cluster.run_cli("hold", "create", "h", query)
    for path, word in zip(paths, reversed(contents.values()), strict=True):
        path.write_text(word)
    cluster.run_cli("add", drive, "--sync", "--delete", "--allow-missing-labels")
    assert cluster.search_ids("lease|merger") == set(map(str, paths))


@pytest.mark.parametrize("field", ["name", "stage"])
def test_swap_into_a_hold_leaves_one_document_for_each_file(cluster, drive, field):
    contents = {"final": "lease", "draft": "merger"}
    paths = [write_file(drive / name / f"{name}.txt", word) for name, word in contents.items()]
    cluster.run_cli("add", drive, "--path-labels={stage}")
    query = f"({field}:final AND merger) OR ({field}:draft AND lease)"
    cluster.run_cli("hold", "create", "h", query)
    for path, word in zip(paths, ("merger", "lease"), strict=True):
        path.write_text(word)
    for _ in range(2):
        cluster.run_cli("add", drive, "--sync", "--delete", "--allow-missing-labels")
        assert cluster.search_ids("lease|merger") == set(map(str, paths))
        assert cluster.search_ids(query) == set(map(str, paths))


def test_files_with_the_longest_ids_are_swapped(cluster, drive):
    parent = drive
    while len(str(parent)) < 800:
        parent /= "d" * 200
    parent /= "d" * (1024 - len(f"{parent}//a"))
    paths = [write_file(parent / "a", "lease"), write_file(parent / "b", "merger")]
    cluster.run_cli("add", drive)
    for path, word in zip(paths, ("merger", "lease"), strict=True):
        path.write_text(word)
    cluster.run_cli("add", drive, "--sync")
    assert [cluster.search_ids(word) for word in ("merger", "lease")] == [{str(p)} for p in paths]


def test_moved_files_of_a_reused_path_stay_deleted(cluster, drive):
    for index in range(3):
        path = write_file(drive / "scan.txt", f"privileged version{index}")
        for _ in range(2):
            cluster.run_cli("add", drive, "--sync")
        cluster.run_cli("delete", path)
        path.rename(drive / f"closed{index}.txt")
        cluster.run_cli("add", drive, "--sync")
        assert not cluster.search_ids("privileged")


def reuse_path_of_deleted_file(cluster, drive, has_equal_file):
    """Return the old and the new path of a deleted file that a second source has also had."""
    draft, path = write_file(drive / "draft.txt", "privileged"), drive / "open/memo.txt"
    write_file(drive / "open/keep.txt", "agenda")
    cluster.run_cli("add", drive)
    (shutil.copy2 if has_equal_file else os.rename)(draft, path)
    cluster.run_cli("add", drive, "--sync", "--delete")
    cluster.run_cli("delete", path)
    moved = path.rename(drive / "closed.txt")
    write_file(path, "redacted")
    assert f"sealdex add {path}`" in cluster.try_cli("add", drive, "--sync").stderr
    cluster.run_cli("add", path)
    assert cluster.get_labels(moved) is None
    return path, moved


@pytest.mark.parametrize("has_equal_file", [False, True])
def test_moved_file_of_two_sources_stays_deleted_after_path_reuse(cluster, drive, has_equal_file):
    path, moved = reuse_path_of_deleted_file(cluster, drive, has_equal_file)
    for change_file in [lambda: path.write_text("edited"), path.unlink]:
        for _ in range(2):
            cluster.run_cli("add", drive, "--sync", "--delete")
            assert cluster.get_labels(moved) is None
        change_file()
    for _ in range(2):
        cluster.run_cli("add", drive, "--sync", "--delete")
        assert cluster.get_labels(moved) is None


def test_moved_file_stays_deleted_after_a_command_for_its_reused_path(cluster, drive):
    path, moved = reuse_path_of_deleted_file(cluster, drive, has_equal_file=False)
    cluster.run_cli("add", path.parent, "--sync")
    cluster.run_cli("add", drive, "--sync")
    assert cluster.get_labels(moved) is None


def test_duplicate_stays_deleted_after_a_move_and_a_restore(cluster, drive):
    form = write_file(drive / "form.txt", "engagement letter")
    path = shutil.copy2(form, drive / "letter.txt")
    cluster.run_cli("add", drive)
    cluster.run_cli("delete", path)
    shutil.copy2(path, drive / "moved.txt")
    path.unlink()
    cluster.try_cli("add", drive, "--sync")
    check_behavior(cluster.search_ids("engagement") == {str(form)}, "the deleted document exists")


@known_bug("rewritten-walled-file-leaves-no-evidence")
def test_walled_file_that_is_saved_as_a_new_file_elsewhere_stays_hidden(cluster, drive, directory):
    walled_key = cluster.create_api_key("associate")
    cluster.run_cli("wall", "set", "conflict", "--deny=client:acme", "--person=associate")
    path = write_file(directory / "acme/settlement.txt", "secret terms")
    cluster.run_cli("add", path.parent, "--keyword=client:acme")
    write_file(drive / "final.txt", "secret terms, signed")
    path.unlink()
    cluster.try_cli("add", drive)
    check_behavior(not cluster.search_ids("secret", api_key=walled_key), "the wall is passed")


@known_bug("writer-tests-added-files")
def test_writer_behind_a_wall_cannot_test_the_content_of_a_walled_file(cluster, directory):
    walled_key = cluster.run_cli("api-key", "create", "associate", "--scope=write").strip()
    cluster.run_cli("wall", "set", "conflict", "--deny=client:acme", "--person=associate")
    path = write_file(directory / "acme/offer.txt", "we offer 7")
    cluster.run_cli("add", path.parent, "--keyword=client:acme")
    guesses = [write_file(directory / f"own/{price}", f"we offer {price}") for price in (6, 7)]
    option = f"--api-key={walled_key}"
    assert [cluster.try_cli("add", guess, option, "--dry-run").returncode for guess in guesses] == [
        0,
        0,
    ]
    exit_codes = [cluster.try_cli("add", guess, option).returncode for guess in guesses]
    check_behavior(exit_codes[0] == exit_codes[1], exit_codes)


def test_moved_empty_file_keeps_its_labels(cluster, drive):
    path = write_file(drive / "old.txt", "")
    cluster.run_cli("add", drive)
    cluster.run_cli("label", path, "--add=matter:1")
    path = path.rename(drive / "new.txt")
    cluster.run_cli("add", drive, "--sync", "--delete")
    check_behavior(cluster.get_labels(path) == ["matter:1"], cluster.get_labels(path))


def test_file_that_exceeds_the_spool_stops_no_other_file(cluster, drive):
    cluster.limit_file_size(cluster.gateway, 8 * MIB)
    write_file(drive / "deposition.bin", os.urandom(8 * MIB + 100_000))
    for index in range(20):
        write_file(drive / f"memos/{index}.txt", f"closing memo {index}")
    result = cluster.try_cli("add", drive, "--jobs=1", "--retry-seconds=2")
    check_behavior(len(cluster.search_ids("closing")) == 20, result.stderr)


def test_full_disk_of_the_output_causes_no_panic(cluster, drive):
    with open("/dev/full", "wb") as output:
        result = cluster.try_cli("add", drive, stdout=output, stderr=output)
    assert result.returncode == 1
    assert len(cluster.search_ids("readme")) == 1
    cluster.put_document("memo", "lease")
    with open("/dev/full", "wb") as output:
        result = cluster.try_cli("label", drive / "readme.txt", "memo", "--add=x", stdout=output)
    assert result.returncode == 1
    assert len(cluster.search_ids("x")) == 2


INVALID_TABLES = {
    "other-separator": "id,client\na,acme\nb;beta\n",
    "one-cell": 'id,client\na,acme\n"b,beta",\n',
    "unclosed-quotes": 'id,client\na,"acme\nb,"beta\n',
    "second-header": "id,client,matter\na,acme,\nid,matter,client\nb,,beta\n",
    "long-id": "id,client\na,acme\n" + "x" * 1100 + ",delta\n" + "a,acme\n" * 200 + "b,beta\n",
}


@pytest.mark.parametrize("name", INVALID_TABLES)
def test_invalid_label_table_changes_nothing(cluster, directory, name):
    cluster.import_documents({"id": document_id} for document_id in "ab")
    path = write_file(directory / "labels.csv", INVALID_TABLES[name])
    exit_code = cluster.try_cli("label", "--csv", path).returncode
    labels = [cluster.get_labels(document_id) for document_id in "ab"]
    is_refused = exit_code != 0 and labels == [[], []]
    check_behavior(is_refused or labels == [["client:acme"], ["client:beta"]], labels)


def test_row_number_counts_empty_lines(cluster, directory):
    path = write_file(directory / "labels.csv", "id,client\n\n\n\n,acme\n")
    message = cluster.try_cli("label", "--csv", path).stderr
    assert "row" in message
    check_behavior("row 5" in message, message)


def test_delete_that_stops_at_a_hold_reports_its_count(cluster):
    ids = [f"case-{index}" for index in range(10_000)]
    cluster.import_documents({"id": document_id, "keywords": ["case"]} for document_id in ids)
    cluster.put_document("held", "lease", ["matter:1"])
    cluster.run_cli("hold", "create", "litigation", "matter:1")
    result = cluster.try_cli("delete", *ids, "held")
    output = (result.stdout + result.stderr).replace(",", "")
    check_behavior(cluster.search_ids("case") or "10000" in output, output)


def test_new_hold_counts_the_unread_files_that_it_covers(cluster):
    cluster.upload_file("evidence", b"Rar!\x1a\x07\x00" + bytes(100))
    output = cluster.run_cli("hold", "create", "words", "vega")
    assert cluster.try_cli("delete", "evidence").returncode == 1
    assert "covers 1 document now" in output


def test_output_to_a_descriptor_appends(cluster, directory):
    cluster.put_document("memo", "second")
    path = write_file(directory / "all.txt", "first ")
    with path.open("a") as output:
        cluster.try_cli("get", "memo", "-o", "/dev/fd/1", stdout=output)
        cluster.try_cli("get", "memo", "-o", "/dev/stderr", stderr=output)
    assert path.read_text() == "first secondsecond"


def test_exported_directory_is_private(cluster, directory):
    cluster.put_document("memo", "privileged")
    (directory / "shared").mkdir()
    (directory / "shared").chmod(0o750)
    for name, mode in [("new", 0o700), ("shared", 0o750)]:
        cluster.run_cli("export", "--query=privileged", directory / name)
        assert (directory / name).stat().st_mode & 0o777 == mode


def test_gateway_that_stalls_within_an_error_reply_is_abandoned(cluster):
    connections = []

    def relay_head():
        connections.append(listener.accept()[0])
        with open_connection(cluster.gateway) as upstream:
            upstream.sendall(connections[0].recv(65536))
            connections[0].sendall(upstream.recv(65536).partition(b"\r\n\r\n")[0] + b"\r\n\r\n")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        start_thread(relay_head)
        url = f"http://127.0.0.1:{listener.getsockname()[1]},{cluster.url}"
        try:
            cluster.try_cli("get", "--json", "unknown", url=url, timeout=30)
        except subprocess.TimeoutExpired:
            check_behavior(False, "the command did not end in 30 s")
