#!/usr/bin/env python3
"""Run the same workloads on several systems in turn, and print one line for each import and step.

A SYSTEM is `opensearch`, which runs `texts` only, or NAME=BINARY[,OPTION...] with the options
  unranked  omit the steps that need ranking
  first     the first version: use its own generator, and only the mixes firm and peak
  imported  do not import texts, but copy the clusters that --import-only left in --imports

Every answer is checked. A failed import or step prints FAILED, and sets the exit status to 1.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from unittest import mock

from benchmark_archive import STEPS, run_cluster

REPOSITORY = Path(__file__).resolve().parent.parent
WORKLOADS = ("texts", "few-texts", "labels")
IMPORT_CORE_COUNT = 12
POSITIONAL_FORMS = ("phrase", "prefix", "proximity")
# The options of `bench run`.
LABEL_STEPS = {
    "firm": "--mix firm --concurrency 256",
    "peak": "--mix peak --rate 3000",
    "day": "--mix day --rate 3000 --users 600",
    "day-closed": "--mix day --concurrency 256 --users 600",
}
FIRST_VERSION_STEPS = ("firm", "peak")


@dataclass
class Run:
    """One workload on one system, with one seed."""

    arguments: argparse.Namespace
    name: str
    binary: str
    options: list[str]
    workload: str
    seed: int

    @property
    def directory(self) -> Path:
        """The directory of the cluster and the reports."""
        return Path(self.arguments.directory, f"{self.name}-{self.workload}")

    @property
    def document_count(self) -> int:
        """The size of the corpus."""
        return int(self.arguments.documents // (10 if self.workload == "few-texts" else 1))

    def start_cluster(self, server_count: int) -> contextlib.AbstractContextManager[list[int]]:
        """Create or reopen the cluster, and select it in the environment."""
        os.environ["SEALDEX_CLUSTER_DIR"] = str(self.directory / "cluster")
        options = argparse.Namespace(binary=self.binary, servers=server_count, gateways=1)
        return run_cluster(options, self.directory / "cluster")

    def run_bench(self, step: str, command: str) -> None:
        """Run `sealdex bench` with `command`, and print its figures under the name `step`."""
        generator = self.binary if "first" in self.options else self.arguments.generator
        program = [generator, "bench", *command.split(), f"--seed={self.seed}"]
        # The writeback of an earlier import must not delay this step's fsyncs.
        os.sync()
        report_option = f"--report={self.directory / step}.json"
        subprocess.run([*program, report_option], stdout=sys.stderr, check=True)
        self.print_figures(step)

    def print_figures(self, step: str) -> None:
        """Print the figures in the report of `step`."""
        report = json.loads((self.directory / f"{step}.json").read_bytes())
        figures = format_import(report) if step == "import" else format_step(report)
        self.print_line(f"{step} {figures}")

    def print_line(self, text: str) -> None:
        """Print `text` after the system, the workload and the seed."""
        print(self.name, self.workload, self.seed, text, flush=True)


def format_import(report: dict[str, Any]) -> str:
    """Return the duration, the CPU cost and the stored size in a report of `bench load`."""
    count, usage = report["imported_documents"], report["usage"]
    cpu_seconds = sum(usage["gateway_cpu_seconds"].values())
    cpu_seconds += sum(server["cpu_seconds"] for server in usage["servers"])
    return (
        f"{report['import_seconds']:.1f}+{report['merge_wait_seconds']:.1f}s "
        f"{count / cpu_seconds:.0f}/CPU-s {usage['disk_bytes'] / count:.0f}B/document "
        f"{usage['index_bytes'] / max(usage['pair_count'], 1):.1f}B/pair"
    )


def format_step(report: dict[str, Any]) -> str:
    """Return the rate, the costs and each p50/p99 in ms in a report of `bench run`."""
    step = report["steps"][0]
    latencies = step["measurements"]["latencies"]
    figures = [f"{step['searches_per_second']:.0f}/s"]
    if rate := step["searches_per_cpu_second"]:
        figures.append(f"{1e6 / rate:.0f}us")
    if report["settings"]["mix"] == "archive" and (cost := step["search_cost"]):
        if cost["bytes"]:
            figures.append(f"{cost['bytes']:.0f}B {cost['percent_on_servers']:.0f}%")
        figures.append(f"{step['usage']['disk_bytes'] / 1e9:.2f}GB")
    for kind in ("search", "update", *POSITIONAL_FORMS):
        if kind in latencies:
            figures.append("{} {p50_ms:.1f}/{p99_ms:.1f}".format(kind, **latencies[kind]))
    if report["settings"]["mix"] == "peak":
        timeline = step["measurements"]["timeline"].values()
        worst = max(second["search"]["p99_ms"] for second in timeline if "search" in second)
        figures.append(f"worst-second {worst:.1f}")
    if error_count := sum(group["count"] for group in step["measurements"]["errors"].values()):
        figures.append(f"{error_count} ERRORS")
    figures.append("wrong {wrong_answers}/{checked_answers}".format(**report["check"]))
    return " ".join(figures)


@contextlib.contextmanager
def limit_cores(core_count: int) -> Iterator[None]:
    """Confine the processes that start meanwhile to `core_count` cores."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:core_count])
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def measure_texts(run: Run) -> None:
    """Import the archive into one server, restart the cluster and run the steps."""
    if "imported" in run.options:
        source = run.arguments.imports / run.directory.name / "cluster"
        subprocess.run(["cp", "--archive", source, run.directory], check=True)
    else:
        with run.start_cluster(1):
            options = f"--archive --documents {run.document_count} --wait-for-merges"
            run.run_bench("import", f"load {options}")
    if run.arguments.import_only:
        return
    steps = ["positional"] if run.workload == "few-texts" else list(STEPS)
    with run.start_cluster(1):
        for step in steps:
            template, rate_share = STEPS[step]
            if "unranked" in run.options and "--ranked-fraction" in template:
                continue
            duration = (
                run.arguments.update_duration if step == "updates" else run.arguments.duration
            )
            options = f"{template.format(update_rate=1000)} --rate {3000 * rate_share}"
            run.run_bench(
                step, f"run --mix archive {options} --duration {duration} --connections 2048"
            )


def measure_opensearch(run: Run) -> None:
    """Import the archive into one OpenSearch node and run the steps that its adapter supports."""
    steps = ["searches", "ranked", "updates"]
    command = [str(REPOSITORY / "experiments/opensearch/archive.sh"), "--steps", *steps]
    command += [f"--duration={run.arguments.duration}"]
    command += [f"--update-duration={run.arguments.update_duration}"]
    variables = {
        "SEALDEX_BIN": run.arguments.generator,
        "DOCUMENTS": str(run.document_count),
        "SEED": str(run.seed),
        "REPORT_DIRECTORY": str(run.directory),
    }
    subprocess.run(command, env=os.environ | variables, stdout=sys.stderr, check=True)
    for step in ["import", *steps]:
        run.print_figures(step)


def measure_compaction(run: Run, step: str, duration: float) -> None:
    """Run `peak` beside one compaction, which rewrites each segment with a deleted document."""
    started = time.monotonic()
    with ThreadPoolExecutor(1) as executor:
        with subprocess.Popen([run.binary, "compact"], stdout=sys.stderr) as compaction:
            end = executor.submit(lambda: (compaction.wait(), time.monotonic() - started))
            try:
                run.run_bench(step, f"run {LABEL_STEPS['peak']} --duration {duration}")
                is_finished = end.done()
            finally:
                compaction.terminate()
        status, seconds = end.result()
    if is_finished and status != 0:
        raise subprocess.CalledProcessError(status, compaction.args)
    run.print_line(f"compaction {'finished after' if is_finished else 'ran for'} {seconds:.0f}s")


def measure_labels(run: Run) -> None:
    """Import labels into five servers, and run the steps on the real disk and on a slow one."""
    is_first = "first" in run.options
    with limit_cores(IMPORT_CORE_COUNT), run.start_cluster(5):
        run.run_bench("import", f"load --documents {run.document_count} --wait-for-merges")
    with run.start_cluster(5):
        for step in FIRST_VERSION_STEPS if is_first else LABEL_STEPS:
            run.run_bench(step, f"run {LABEL_STEPS[step]} --duration {run.arguments.duration}")
        if is_first:
            return
        measure_compaction(run, "merges", run.arguments.merge_duration)
    library = run.directory / "delay_syncs.so"
    source = REPOSITORY / "scripts/delay_syncs.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library)), run.start_cluster(5):
        measure_compaction(run, "slow-disk", run.arguments.duration)


def measure_system(run: Run) -> bool:
    """Run the workload if the system supports it, and return whether nothing failed."""
    measure = measure_labels if run.workload == "labels" else measure_texts
    if run.name == "opensearch":
        if run.workload != "texts":
            return True
        measure = measure_opensearch
    elif "first" in run.options and run.workload != "labels":
        return True
    run.directory.mkdir(parents=True, exist_ok=True)
    try:
        measure(run)
    except subprocess.CalledProcessError as error:
        run.print_line(f"FAILED: {error}")
        return False
    finally:
        if not run.arguments.import_only:
            shutil.rmtree(run.directory)
    return True


def main() -> None:
    """Run each workload on each system, for each seed."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_option = parser.add_argument
    add_option("systems", nargs="+", metavar="SYSTEM")
    add_option("--directory", type=Path, required=True, help="parent of the clusters")
    add_option("--generator", default="target/release/sealdex", help="runs `bench`")
    add_option("--seeds", type=int, nargs="+", default=[1, 2, 3], help="one round for each")
    add_option("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    add_option("--documents", type=int, default=1_000_000, help="`few-texts` has a tenth")
    add_option("--duration", type=float, default=6, help="seconds of each step")
    add_option("--update-duration", type=float, default=20, help="seconds with text updates")
    add_option(
        "--merge-duration",
        type=float,
        default=42,
        help="seconds beside a compaction. Servers delete its inputs 15 s after a merge",
    )
    add_option("--import-only", action="store_true", help="import texts, and keep the clusters")
    add_option("--imports", type=Path, help="the --directory of a run with --import-only")
    arguments = parser.parse_args()
    for variable in ("SEALDEX_URL", "SEALDEX_API_KEY", "SEALDEX_CA_FILE"):
        os.environ.pop(variable, None)
    is_successful = True
    for seed in arguments.seeds:
        for workload in arguments.workloads:
            for system in arguments.systems:
                name, _, definition = system.partition("=")
                binary, *options = definition.split(",")
                run = Run(arguments, name, binary, options, workload, seed)
                is_successful &= measure_system(run)
    sys.exit(0 if is_successful else 1)


if __name__ == "__main__":
    main()
