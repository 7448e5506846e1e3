#!/usr/bin/env python3
"""Measure 8 gateways and 40 servers whose links are delayed, and whose gateways are uneven.

Build `relay`, and name it in --relay. The first call creates the cluster in --directory, and each
call runs a copy of it. Every link between two processes goes through the relay. A slow gateway is
paused for a share of its time, as by a busy host.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))
import benchmark_archive

# The share of its time for which each gateway is paused, in the steps that have the word `uneven`.
PAUSED_SHARES = [0.0, 0.1, 0.0, 0.4, 0.0, 0.0, 0.3, 0.1]
MEAN_PAUSE_SECONDS = 0.015
# The gateway that fails. It and the next one get no requests in those steps.
FAILED_INDEX = 6


def parse_arguments() -> argparse.Namespace:
    """Return the command line's options."""
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--binary", required=True)
    add_option("--relay", required=True)
    add_option("--directory", type=Path, required=True)
    add_option("--documents", type=int, default=80_000)
    add_option("--delay-ms", default="3", help="of each direction")
    add_option("--jitter-ms", default="1", help="the mean addition to --delay-ms")
    add_option("--rate", type=int, default=3000)
    add_option("--update-rate", type=int, default=500)
    add_option("--duration", type=int, default=6)
    add_option("--unpartitioned", action="store_true")
    add_option(
        "steps",
        nargs="*",
        help="each joins some of plain, uneven, updates, restart, pause and a rate with +",
    )
    parser.set_defaults(servers=40, gateways=8, seed=1, generator=None)
    return parser.parse_args()


def create_cluster(arguments: argparse.Namespace, directory: Path, original: Path) -> None:
    """Import the texts in `directory`, and move that to `original` with its manifest."""
    arguments.settings = {"memory_budget_bytes": 8 << 30}
    os.environ["SEALDEX_CLUSTER_DIR"] = str(directory)
    benchmark_archive.configure_gateways(arguments, directory)
    with benchmark_archive.run_cluster(arguments, directory):
        command = f"load --archive --documents {arguments.documents} --wait-for-merges"
        benchmark_archive.run_bench(arguments, command, directory / "import.json")
        shutil.copy(directory / "cluster.json", directory / "processes.json")
    directory.rename(original)


def start_process(binary: str, description: dict[str, Any]) -> subprocess.Popen[bytes]:
    """Start a process of the manifest behind its relay."""
    command = [binary, *description["command"][1:]]
    command[command.index("--listen") + 1] = get_direct_address(description)
    command[command.index("--threads") + 1] = "4" if command[1] == "gateway" else "2"
    index = command.index("--supervisor-lock")
    del command[index : index + 2]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def get_direct_address(description: dict[str, Any]) -> str:
    """Return the address to which the relay of a process forwards."""
    return str(description["address"]).replace("127.0.0.1", "127.0.0.2")


def wait_for_division(arguments: argparse.Namespace, urls: list[str]) -> None:
    """Wait until the gateway at each of `urls` holds the indexes that it should."""
    deadline = time.monotonic() + 180
    for url in urls:
        while True:
            command = [arguments.binary, "status", "--json", f"--url={url}"]
            output = subprocess.run(command, capture_output=True, check=False).stdout
            index = output and json.loads(output)["gateway_index"]
            is_divided = index and index["owner_count"] == len(urls) and index["partitioned"]
            if index and (
                arguments.unpartitioned or (is_divided and not index["pending_move_count"])
            ):
                break
            if time.monotonic() > deadline:
                sys.exit(f"{url} has not divided the indexes: {index!r}")
            time.sleep(0.5)


@contextlib.contextmanager
def pause_periodically(
    gateways: list[subprocess.Popen[bytes]], shares: list[float]
) -> Iterator[None]:
    """Pause each of `gateways` for its share of the time."""
    has_ended = threading.Event()

    def pause_gateway(index: int) -> None:
        generator, share = random.Random(index), shares[index]
        while not has_ended.wait(generator.expovariate(share / (1 - share) / MEAN_PAUSE_SECONDS)):
            gateways[index].send_signal(signal.SIGSTOP)
            time.sleep(generator.expovariate(1 / MEAN_PAUSE_SECONDS))
            gateways[index].send_signal(signal.SIGCONT)

    indexes = [index for index, share in enumerate(shares) if share]
    threads = [threading.Thread(target=pause_gateway, args=[index]) for index in indexes]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        has_ended.set()
        for thread in threads:
            thread.join()


def run_step(
    arguments: argparse.Namespace,
    step: str,
    descriptions: list[dict[str, Any]],
    gateways: list[subprocess.Popen[bytes]],
) -> str:
    """Run one step, and describe its latencies."""
    words, report_path = step.split("+"), arguments.directory / "step.json"
    report_path.unlink(missing_ok=True)
    has_failure = "restart" in words or "pause" in words
    rate = next((word for word in words if word.isdigit()), arguments.rate)
    urls = [f"http://{get_direct_address(gateway)}" for gateway in descriptions]
    start_time = time.time() + 2
    command = (
        f"bench run --mix archive --ranked-fraction 0.25 --rate {rate} --connections 1024"
        f" --update-rate {arguments.update_rate if 'updates' in words else 0} --warmup 2"
        f" --duration {14 if has_failure else arguments.duration} --check-fraction 0.1"
        f" --url {','.join(urls[:FAILED_INDEX] if has_failure else urls)}"
        f" --start-at {start_time} --report {report_path}"
    )
    with (
        pause_periodically(gateways, PAUSED_SHARES if "uneven" in words else []),
        (arguments.directory / "generator.log").open("w") as log,
        subprocess.Popen([arguments.binary, *command.split()], stdout=log, stderr=log),
    ):
        if has_failure:
            time.sleep(start_time + 5 - time.time())
            gateways[FAILED_INDEX].send_signal(
                signal.SIGSTOP if "pause" in words else signal.SIGKILL
            )
            time.sleep(4)
            if "pause" in words:
                gateways[FAILED_INDEX].send_signal(signal.SIGCONT)
            else:
                gateways[FAILED_INDEX].wait()
                gateways[FAILED_INDEX] = start_process(arguments.binary, descriptions[FAILED_INDEX])
    report = json.loads(report_path.read_bytes())
    summary = benchmark_archive.summarize_step(report)
    if has_failure:
        seconds = report["steps"][0]["measurements"]["timeline"].values()
        latencies = [
            f"{second['search']['p99_ms']:.0f}" for second in seconds if "search" in second
        ]
        summary += f", p99 by second: {' '.join(latencies)}"
    return summary


def main() -> None:
    """Start a copy of the cluster, and run the steps of the command line."""
    arguments = parse_arguments()
    directory, original = arguments.directory / "cluster", arguments.directory / "original"
    arguments.directory.mkdir(exist_ok=True)
    os.environ.pop("SEALDEX_URL", None)
    shutil.rmtree(directory, ignore_errors=True)
    if not original.exists():
        create_cluster(arguments, directory, original)
    subprocess.run(["cp", "-a", original, directory], check=True)
    manifest = json.loads((directory / "processes.json").read_text())
    os.environ["SEALDEX_API_KEY"] = Path(manifest["api_key_file"]).read_text().strip()
    for gateway in manifest["gateways"]:
        path = Path(gateway["command"][2]) / "gateway.json"
        settings = json.loads(path.read_text()) | {"public_address": gateway["address"]}
        threshold = {"partition_threshold_bytes": 1 << 40 if arguments.unpartitioned else 1}
        benchmark_archive.merge_settings(settings, {"indexer": threshold})
        path.write_text(json.dumps(settings))
    ports = [own["address"].split(":")[1] for own in manifest["servers"] + manifest["gateways"]]
    others = [subprocess.Popen([arguments.relay, arguments.delay_ms, arguments.jitter_ms, *ports])]
    gateways: list[subprocess.Popen[bytes]] = []
    try:
        others.extend(start_process(arguments.binary, own) for own in manifest["servers"])
        gateways.extend(start_process(arguments.binary, own) for own in manifest["gateways"])
        urls = [f"http://{get_direct_address(gateway)}" for gateway in manifest["gateways"]]
        wait_for_division(arguments, urls)
        for step in arguments.steps:
            print(
                f"{step}: {run_step(arguments, step, manifest['gateways'], gateways)}", flush=True
            )
    finally:
        for process in gateways + others:
            process.kill()
            process.wait()


if __name__ == "__main__":
    main()
