"""Times backups, restores, `verify` and the rebuild of a disk, for mails of 300 KB.

SEALDEX_BIN=target/release/sealdex python measure_backups.py DIRECTORY FILE_COUNT [GATEWAY_COUNT]

It needs `minio`. Each gateway has 4 cores of its own, and the other processes share the rest.
"""

import base64
import contextlib
import itertools
import os
import random
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from harness import Cluster, wait_until
from test_backup_jobs import SECRET, describe_bucket, run_minio

SERVER_COUNT = 5
CORES_PER_GATEWAY = 4
WORDS = [f"{rank * 7919:x}" for rank in range(1, 200_000)]
WORD_WEIGHTS = list(itertools.accumulate(1 / rank for rank in range(1, 200_000)))
CORES = sorted(os.sched_getaffinity(0))


def create_mail(index):
    """2,000 words, and an attachment that does not compress."""
    generator = random.Random(index)
    text = " ".join(generator.choices(WORDS, cum_weights=WORD_WEIGHTS, k=2000))
    head = f"Subject: {index}\nContent-Type: multipart/mixed; boundary=b\n\n--b\n\n{text}\n--b\n"
    head += "Content-Type: application/octet-stream\nContent-Transfer-Encoding: base64\n\n"
    return head.encode() + base64.encodebytes(generator.randbytes(213_000)) + b"--b--\n"


@contextlib.contextmanager
def run_cluster(directory, gateway_count, settings, options=()):
    with Cluster(directory, SERVER_COUNT, gateway_count, options, settings).run() as cluster:
        for index, gateway in enumerate(cluster.gateways):
            cores = ",".join(map(str, CORES[index * CORES_PER_GATEWAY :][:CORES_PER_GATEWAY]))
            cluster.restart_process(gateway, f"taskset -pc {cores} $$")
        cluster.wait_until_ready()
        yield cluster
    shutil.rmtree(directory)


@contextlib.contextmanager
def measure_rate(name, cluster, byte_count):
    def read_cpu_seconds():
        groups = [cluster.gateways, cluster.servers]
        times = [[psutil.Process(item["pid"]).cpu_times() for item in group] for group in groups]
        return [sum(item.user + item.system for item in group) for group in times]

    start_cpu, start_time = read_cpu_seconds(), time.monotonic()
    yield
    seconds = time.monotonic() - start_time
    cpu = [
        (end - start) / byte_count * 1e9
        for start, end in zip(start_cpu, read_cpu_seconds(), strict=True)
    ]
    rate = byte_count / seconds / 1e6
    costs = f"CPU s/GB {cpu[0]:.1f} gateways {cpu[1]:.1f} servers"
    print(f"{name}: {seconds:.1f} s, {rate:.0f} MB/s, {costs}", flush=True)


def measure_all(directory, file_count, gateway_count, settings):
    def upload_mail(index):
        files = {"file": (f"{index}.eml", create_mail(index))}
        path = f"/v1/documents/{index}"
        source.request_json("PUT", path, files=files, gateway_index=index % gateway_count)
        return len(files["file"][1])

    with run_cluster(directory / "source", gateway_count, settings) as source:
        with ThreadPoolExecutor(4 * gateway_count) as executor:
            byte_count = sum(executor.map(upload_mail, range(file_count)))
        source.run_cli("compact")
        print(f"{file_count} files, {byte_count / 1e9:.2f} GB, {gateway_count} gateways")
        destinations = {"file": [directory / "file.backup"]}
        destinations |= {name: [f"--store={name}", "full"] for name in settings["backup_stores"]}
        key_option = f"--master-key={source.directory}/gateway-1/master.key"
        for name, arguments in destinations.items():
            with measure_rate(f"backup, {name}", source, byte_count):
                source.run_cli("backup", *arguments)
            with run_cluster(directory / "target", gateway_count, settings, [key_option]) as target:
                with measure_rate(f"restore, {name}", target, byte_count):
                    target.run_cli("restore", *arguments)
                assert target.get_status()["document_count"] == file_count
                for index in random.sample(range(file_count), 20):
                    reply = target.send_request("GET", f"/v1/documents/{index}/content")
                    assert reply.content == create_mail(index)
        source.request_json(
            "POST", "/v1/update-by-query", {"query": "*", "add_keywords": ["review:1"]}
        )
        with measure_rate("incremental backup of new labels", source, byte_count):
            print(source.run_cli("backup", "--store=directory", "next", "--since=full"), end="")
        with measure_rate("verify, request", source, byte_count):
            assert source.request_json("POST", "/v1/verify")["problems"] == []
        with measure_rate("verify, job", source, byte_count):
            source.run_cli("verify")
        source.erase_disk(source.servers[0])
        source.restart_process(source.servers[0])
        source.wait_until_ready()
        with measure_rate("rebuild of a disk, with its delay", source, byte_count):
            assert wait_until(lambda: source.get_status()["rebalancing"]["object_count"] == 0)


if __name__ == "__main__":
    root, gateway_total = Path(sys.argv[1]).resolve(), int(sys.argv[3]) if len(sys.argv) > 3 else 4
    (root / "store").mkdir(parents=True)
    (root / "store/.sealdex-store").touch()
    os.sched_setaffinity(0, CORES[gateway_total * CORES_PER_GATEWAY :])
    with run_minio(root) as minio_port:
        stores = {
            "directory": {"directory": str(root / "store")},
            "s3": describe_bucket(minio_port, SECRET),
        }
        measure_all(root, int(sys.argv[2]), gateway_total, {"backup_stores": stores})
    shutil.rmtree(root)
