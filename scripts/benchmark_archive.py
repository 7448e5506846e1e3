#!/usr/bin/env python3
"""Import texts of the archive corpus into a temporary cluster, search them and print the costs.

Every answer is checked. The last lines hold the figures.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

# The options of `bench run` for each step, and its share of --rate. Only the last one changes data.
STEPS = {
    "searches": ("--update-rate 0", 1.0),
    "ranked": ("--update-rate 0 --ranked-fraction 1 --no-facets", 1.0),
    "faceted": ("--update-rate 0 --ranked-fraction 1", 1.0),
    "positional": ("--update-rate 0 --positional-fraction 1", 0.1),
    "updates": ("--update-rate {update_rate}", 1.0),
}
IMPORT_REPORT_NAME = "import.json"
MEMORY_FIELD = "largest_gateway_memory_bytes"
# A gateway frees an index 15 s after it has lost it.
RELEASE_SECONDS = 18
DIVISION_TIMEOUT_SECONDS = 600


def parse_arguments() -> argparse.Namespace:
    """Return the command line's options."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_option = parser.add_argument
    add_option("--documents", type=int, default=100_000, help="number of texts")
    add_option("--binary", default="target/release/sealdex", help="runs the cluster")
    add_option("--generator", help="runs `bench`, if --binary is too old for that")
    add_option("--servers", type=int, default=1, help="number of servers")
    add_option("--gateways", type=int, default=1, help="number of gateways")
    add_option(
        "--more-gateways",
        type=int,
        nargs="*",
        default=[],
        help="repeat the steps with each of these numbers of gateways. Set a memory_budget_bytes"
        " that the indexes exceed, so that the gateways divide them",
    )
    add_option("--settings", type=json.loads, help="JSON object to merge into gateway.json")
    add_option("--steps", nargs="*", choices=STEPS, default=["searches", "updates"], help="runs")
    add_option("--rate", type=float, default=3000, help="searches a second")
    add_option("--update-rate", type=int, default=1000, help="updates a second")
    add_option("--duration", type=float, default=10, help="seconds of each step")
    add_option("--update-duration", type=float, help="seconds of `updates`, if not --duration")
    add_option("--seed", type=int, default=1, help="seed of the corpus and the searches")
    add_option("--directory", type=Path, help="parent of the cluster's temporary directory")
    add_option("--report-directory", type=Path, help="keeps the JSON reports")
    add_option(
        "--attach",
        action="store_true",
        help=f"search the cluster of SEALDEX_URL. --report-directory has its {IMPORT_REPORT_NAME}",
    )
    arguments = parser.parse_args()
    if arguments.more_gateways and "updates" in arguments.steps:
        parser.error("--more-gateways needs --steps without updates, which change the answers")
    return arguments


@contextlib.contextmanager
def run_cluster(arguments: argparse.Namespace, directory: Path) -> Iterator[list[int]]:
    """Create or reopen the cluster in `directory`, and yield its gateways' process IDs."""
    manifest_path = directory / "cluster.json"
    log_path = directory.with_suffix(".log")
    command = [arguments.binary, "local", f"--data-dir={directory}", "--port=0"]
    command += [f"--servers={arguments.servers}", f"--gateways={arguments.gateways}"]
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            while not manifest_path.exists():
                if process.poll() is not None:
                    sys.exit(log_path.read_text())
                time.sleep(0.1)
            yield [gateway["pid"] for gateway in json.loads(manifest_path.read_text())["gateways"]]
        finally:
            process.terminate()


def merge_settings(settings: dict[str, Any], changes: dict[str, Any]) -> None:
    """Apply `changes` to `settings`, recursively."""
    for name, value in changes.items():
        if isinstance(value, dict):
            merge_settings(settings.setdefault(name, {}), value)
        else:
            settings[name] = value


def configure_gateways(arguments: argparse.Namespace, directory: Path) -> int:
    """Create the missing gateways, apply --settings, and return their memory before that."""
    with run_cluster(arguments, directory) as process_ids:
        memory_bytes = read_memory_bytes(process_ids, "VmRSS")
    for path in directory.rglob("gateway.json"):
        settings = json.loads(path.read_text())
        merge_settings(settings, arguments.settings or {})
        path.write_text(json.dumps(settings))
    return memory_bytes


def wait_for_division(arguments: argparse.Namespace) -> str:
    """Wait until the gateways have divided the indexes, if they must, and describe their shares."""
    deadline = time.monotonic() + DIVISION_TIMEOUT_SECONDS

    def read_status() -> Any:
        return json.loads(subprocess.check_output([arguments.binary, "status", "--json"]))

    index = read_status()["gateway_index"]
    if arguments.gateways > 2 and index["required_bytes"] > index["limit_bytes"]:
        while (index["owner_count"], index["pending_move_count"]) != (arguments.gateways, 0):
            if time.monotonic() > deadline:
                sys.exit(f"the gateways have not divided the indexes: {index}")
            time.sleep(1)
            index = read_status()["gateway_index"]
        time.sleep(RELEASE_SECONDS)
    status = read_status()
    sizes = [own["index_bytes"] >> 20 for own in status["gateways"] if own["index_bytes"]]
    return (
        f"{arguments.gateways} gateways, {status['segment_count']} segments: each holds "
        f"{min(sizes)} to {max(sizes)} MiB of tables and indexes"
    )


def read_memory_bytes(process_ids: list[int], field: str) -> int:
    """Return the largest value of `field` in the processes' status files."""
    statuses = "".join(Path(f"/proc/{pid}/status").read_text() for pid in process_ids)
    return 1024 * max(map(int, re.findall(rf"{field}:\s+(\d+)", statuses)))


def run_bench(arguments: argparse.Namespace, command: str, report_path: Path) -> None:
    """Run one `sealdex bench` command, and exit if it fails."""
    program = [arguments.generator or arguments.binary, "bench", *command.split()]
    result = subprocess.run([*program, f"--seed={arguments.seed}", f"--report={report_path}"])
    if result.returncode != 0:
        sys.exit(f"`bench {command}` exited with {result.returncode}")


def summarize_import(report_path: Path) -> str:
    """Return the time and the CPU cost in a report of `bench load`."""
    report = json.loads(report_path.read_bytes())
    text_count, usage = report["imported_documents"], report["usage"]
    gateway_seconds = sum(usage["gateway_cpu_seconds"].values())
    server_seconds = sum(server["cpu_seconds"] for server in usage["servers"])
    return (
        f"import: {text_count} texts in {report['import_seconds']:.1f} s and "
        f"{report['merge_wait_seconds']:.1f} s of merges, "
        f"{text_count / (gateway_seconds + server_seconds):.0f} per CPU-second "
        f"({1e6 * gateway_seconds / text_count:.0f} + {1e6 * server_seconds / text_count:.0f} µs "
        f"in gateways + servers), {usage['segment_count']} segments"
    )


def summarize_step(report: dict[str, Any]) -> str:
    """Return the cost and the latencies in a report of `bench run`."""
    step = report["steps"][0]
    measurements = step["measurements"]
    figures = [f"{step['searches_per_second']:.0f}/s"]
    if cost := step["search_cost"]:
        figures.append(f"CPU {cost['gateway_cpu_ms']:.3f} + {cost['server_cpu_ms']:.3f} ms")
        if cost["bytes"] is not None:
            figures.append(f"{cost['bytes']:.0f} bytes in {cost['calls']:.1f} calls")
            figures.append(f"{cost['percent_on_servers']:.1f}% intersected by servers")
    for kind in ("search", "update"):
        if latencies := measurements["latencies"].get(kind):
            figures.append(f"{kind} p50/p99 {latencies['p50_ms']:.1f}/{latencies['p99_ms']:.1f} ms")
    figures.append(f"{sum(group['count'] for group in measurements['errors'].values())} errors")
    figures.append("{wrong_answers} of {checked_answers} wrong".format(**report["check"]))
    return ", ".join(figures)


def run_steps(arguments: argparse.Namespace, report_directory: Path) -> Iterator[str]:
    """Run the selected steps, and yield a line for the stored size and one for each step."""
    names = [name for name in STEPS if name in arguments.steps]
    for name in names:
        options, rate_share = STEPS[name]
        command = f"run --mix archive {options.format(update_rate=arguments.update_rate)}"
        duration = (name == "updates" and arguments.update_duration) or arguments.duration
        command += f" --rate {arguments.rate * rate_share} --duration {duration}"
        report_path = report_directory / f"{name}.json"
        run_bench(arguments, f"{command} --connections 2048", report_path)
        report = json.loads(report_path.read_bytes())
        if name == names[0] != "updates":
            usage = report["steps"][0]["usage"]
            yield (
                f"stored bytes a text: {usage['disk_bytes'] / arguments.documents:.0f} on all "
                f"disks, {usage['index_bytes'] / arguments.documents:.0f} in one copy of the index"
            )
        yield f"{name}: {summarize_step(report)}"


def measure_cluster(arguments: argparse.Namespace, directory: Path, reports: Path) -> Iterator[str]:
    """Import into a new cluster in `directory`, restart it, search it and yield the figures."""
    for name in ("SEALDEX_URL", "SEALDEX_API_KEY", "SEALDEX_CA_FILE"):
        os.environ.pop(name, None)
    os.environ["SEALDEX_CLUSTER_DIR"] = str(directory)
    empty_bytes = configure_gateways(arguments, directory)
    with run_cluster(arguments, directory) as process_ids:
        command = f"load --archive --documents {arguments.documents} --wait-for-merges"
        run_bench(arguments, command, reports / IMPORT_REPORT_NAME)
        import_bytes = read_memory_bytes(process_ids, "VmHWM")
    yield summarize_import(reports / IMPORT_REPORT_NAME)
    # The restart frees what the import left in the gateways' memory.
    yield from measure_searches(arguments, directory, reports, empty_bytes)
    yield f"gateway memory in the import: at most {import_bytes >> 20} MiB"
    for gateway_count in arguments.more_gateways:
        arguments.gateways = gateway_count
        configure_gateways(arguments, directory)
        yield from measure_searches(arguments, directory, reports, empty_bytes)


def measure_searches(
    arguments: argparse.Namespace, directory: Path, reports: Path, empty_bytes: int
) -> Iterator[str]:
    """Start the cluster in `directory`, run the steps and yield their figures."""
    with run_cluster(arguments, directory) as process_ids:
        if arguments.more_gateways:
            yield wait_for_division(arguments)
        started_bytes = read_memory_bytes(process_ids, "VmRSS")
        yield from run_steps(arguments, reports)
        # The buffers of the start are returned to the system only after some requests.
        steps = [json.loads((reports / f"{name}.json").read_bytes()) for name in arguments.steps]
        usages = filter(None, (report["steps"][0]["usage"] for report in steps))
        least_bytes = min([started_bytes, *(usage[MEMORY_FIELD] for usage in usages)])
        yield (
            f"gateway memory: {(least_bytes - empty_bytes) / arguments.documents:.0f} bytes a "
            f"text; MiB: {empty_bytes >> 20} empty, {least_bytes >> 20} to "
            f"{read_memory_bytes(process_ids, 'VmHWM') >> 20} after a restart"
        )


def main() -> None:
    """Run the benchmark that the command line describes."""
    arguments = parse_arguments()
    lines: list[str] = []
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        reports = arguments.report_directory or Path(directory)
        reports.mkdir(parents=True, exist_ok=True)
        try:
            if arguments.attach:
                lines.append(summarize_import(reports / IMPORT_REPORT_NAME))
                lines.extend(run_steps(arguments, reports))
            else:
                lines.extend(measure_cluster(arguments, Path(directory) / "cluster", reports))
        finally:
            print("Summary; CPU time is for each search, in gateways + servers", *lines, sep="\n")


if __name__ == "__main__":
    main()
