#!/usr/bin/env python3
"""Measure searches on 8 gateways that hold all of 64 segments, or divide them.

Apply switches.patch to f2c18ee3 and build.
`measure_partitioning.py load` creates the cluster. Each further argument
starts it once, as in `1,SPACING=2:plain,ranked`: whether it is partitioned, the environment
variables of the patch without their prefix, and the steps.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY / "scripts"))
import benchmark_archive  # noqa: E402

DIRECTORY = Path(os.environ.get("DIRECTORY", "/dev/shm/partitioning"))
STEPS = {
    "plain": "--rate 6000",
    "ranked": "--rate 6000 --ranked-fraction 1 --no-facets",
    "light": "--rate 2000 --ranked-fraction 0.25",
    "single": "--concurrency 512 --ranked-fraction 0.25",
}
COUNTERS = ["peer calls", "parts", "peer bytes", "large"]


def create_arguments(is_partitioned: bool) -> argparse.Namespace:
    """Return the options that the functions of benchmark_archive read."""
    indexer = {"partition_threshold_bytes": 1 if is_partitioned else 1 << 40}
    return argparse.Namespace(
        binary=str(REPOSITORY / "target/release/sealdex"),
        generator=None,
        servers=int(os.environ.get("SERVERS", "40")),
        gateways=8,
        seed=1,
        settings={"memory_budget_bytes": 8 << 30, "indexer": indexer},
    )


def read_counters(process_ids: list[int]) -> list[int]:
    """Return the gateways' total searches, and then each of COUNTERS."""
    time.sleep(0.2)
    rows = [json.loads((DIRECTORY / f"{pid}.json").read_text()) for pid in process_ids]
    return [sum(column) for column in zip(*rows, strict=True)]


def run_step(arguments: argparse.Namespace, process_ids: list[int], name: str) -> str:
    """Run one of STEPS, and describe its cost."""
    report_path, before = DIRECTORY / "step.json", read_counters(process_ids)
    report_path.unlink(missing_ok=True)
    command = f"bench run --mix archive --update-rate 0 {STEPS[name]} --duration 4 --warmup 1"
    command += f" --connections 4096 --seed 1 --report {report_path}"
    if name == "single":
        manifest = json.loads((DIRECTORY / "cluster/cluster.json").read_text())
        api_key = Path(manifest["api_key_file"]).read_text().strip()
        command += f" --url {manifest['gateways'][0]['url']} --api-key {api_key}"
    subprocess.run([arguments.binary, *command.split()], capture_output=True, check=False)
    totals = [new - old for old, new in zip(before, read_counters(process_ids), strict=True)]
    counts = zip(COUNTERS, totals[1:], strict=True)
    figures = [benchmark_archive.summarize_step(json.loads(report_path.read_bytes()))]
    return ", ".join(figures + [f"{label} {count / totals[0]:.2f}" for label, count in counts])


def run_variant(variant: str) -> None:
    """Start the cluster as `variant` says, and print a line for each of its steps."""
    options, step_names = variant.split(":")
    flag, *assignments = options.split(",")
    arguments = create_arguments(flag == "1")
    switches = dict(f"SWITCH_{assignment}".split("=") for assignment in assignments)
    for path in DIRECTORY.rglob("gateway.json"):
        settings = json.loads(path.read_text())
        benchmark_archive.merge_settings(settings, arguments.settings)
        path.write_text(json.dumps(settings))
    os.environ.update(switches)
    with benchmark_archive.run_cluster(arguments, DIRECTORY / "cluster") as process_ids:
        for _ in range(60):
            status = json.loads(subprocess.check_output([arguments.binary, "status", "--json"]))
            index = status["gateway_index"]
            if index["partitioned"] == (flag == "1") and index["pending_move_count"] == 0:
                break
            time.sleep(0.5)
        time.sleep(2)
        for name in step_names.split(","):
            print(f"{options} {name}: {run_step(arguments, process_ids, name)}", flush=True)
    for name in switches:
        del os.environ[name]


def main() -> None:
    """Run the variants of the command line."""
    DIRECTORY.mkdir(exist_ok=True)
    os.environ.pop("SEALDEX_URL", None)
    os.environ.update(SEALDEX_CLUSTER_DIR=str(DIRECTORY / "cluster"), COUNTERS=str(DIRECTORY))
    for variant in sys.argv[1:]:
        if variant != "load":
            run_variant(variant)
            continue
        arguments = create_arguments(is_partitioned=False)
        benchmark_archive.configure_gateways(arguments, DIRECTORY / "cluster")
        with benchmark_archive.run_cluster(arguments, DIRECTORY / "cluster"):
            command = "load --archive --documents 200000 --wait-for-merges"
            benchmark_archive.run_bench(arguments, command, DIRECTORY / "import.json")


if __name__ == "__main__":
    main()
