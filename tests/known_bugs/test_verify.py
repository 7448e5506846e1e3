"""A clean `verify` means that any minority can be lost, whatever a minority had stored before."""

import hashlib
import random
from pathlib import Path

import pytest
from harness import SMALL_SEGMENTS, wait_until

PAGE_BYTES, PAGE_HEADER_BYTES = 4096, 44
DOCUMENTS = [{"id": f"d{n}", "text": f"lease {n % 7} rent w{n}"} for n in range(3000)]


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return (checksum ^ 0xFFFFFFFF).to_bytes(4, "little")


def forge_pages(directory, generator):
    """Change a payload byte of each page of the page file, and give it a valid checksum."""
    path = directory / "uploads.pages"
    content, count = bytearray(path.read_bytes()), 0
    for number, start in enumerate(range(0, len(content), PAGE_BYTES)):
        page, prefix = memoryview(content)[start : start + PAGE_BYTES], number.to_bytes(4, "little")
        if any(page):
            assert page[:4] == compute_crc32c(prefix + page[4:])
            page[PAGE_HEADER_BYTES + generator.randrange(64)] ^= 1
            page[:4] = compute_crc32c(prefix + page[4:])
            count += 1
    assert count
    path.write_bytes(content)


def flip_bytes(directory, generator):
    for path in directory.iterdir():
        if content := bytearray(path.read_bytes()):
            content[generator.randrange(len(content))] ^= 1
            path.write_bytes(content)


def swap_files(directory, generator):
    paths = sorted(directory.iterdir())
    contents = generator.sample([path.read_bytes() for path in paths], len(paths))
    for path, content in zip(paths, contents, strict=True):
        path.write_bytes(content)


def truncate_files(directory, generator):
    for path in directory.iterdir():
        content = path.read_bytes()
        path.write_bytes(content[: generator.randrange(len(content) + 1)])


@pytest.mark.parametrize("damage", [forge_pages, flip_bytes, swap_files, truncate_files])
def test_other_servers_can_be_lost_after_a_clean_verify(start_cluster, damage):
    cluster, contents = start_cluster(5, 2, settings=SMALL_SEGMENTS), {}
    generator = random.Random(1)

    def upload_files(prefix):
        for length in [50_000, 70_000, 90_000, 2_000_000]:
            name = f"{prefix}-{length}.bin"
            contents[name] = b"\0\0" + hashlib.shake_128(name.encode()).digest(length)
            cluster.upload_file(name, contents[name])

    def check_documents():
        for name, content in contents.items():
            reply = cluster.send_request("GET", f"/v1/documents/{name}/content")
            assert reply.content == content, (name, reply.status_code, reply.content[:200])
        assert len(cluster.search_ids('"lease 3 rent"')) == len(DOCUMENTS[3::7])

    cluster.import_documents(DOCUMENTS)
    upload_files("packed")
    cluster.run_cli("compact")
    upload_files("recent")
    # A gateway would soon move the recent contents out of the page file.
    for process in cluster.gateways + cluster.servers[:2]:
        cluster.kill_process(process)
    for server in cluster.servers[:2]:
        damage(Path(server["data_dir"], "files"), generator)
    for process in cluster.servers[:2] + cluster.gateways:
        cluster.restart_process(process)
    cluster.wait_until_ready()
    check_documents()
    assert wait_until(lambda: cluster.try_cli("verify").returncode == 0)
    for process in cluster.servers[2:4] + cluster.gateways:
        cluster.erase_disk(process)
    cluster.restart_process(cluster.gateway)
    assert wait_until(lambda: cluster.get_status_code("POST", "/v1/search", {"query": "a"}) == 200)
    check_documents()
