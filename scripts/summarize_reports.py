#!/usr/bin/env python3
"""Print one line for each JSON report of `benchmark-local.sh`."""

import argparse
import json
from pathlib import Path

CLOSED_LOOP_RUNS = ("firm", "multi", "common")
OPEN_LOOP_RUNS = ("quiet", "commonest", "compact", "import", "batch", "peak")


def summarize_load(path: Path) -> str:
    """Return the time, CPU cost and index size in a report of `bench load`."""
    report = json.loads(path.read_bytes())
    usage = report["usage"]
    cpu_seconds = sum(usage["gateway_cpu_seconds"].values())
    return (
        f"{report['import_seconds'] + report['merge_wait_seconds']:.1f} s, "
        f"{report['imported_documents'] / cpu_seconds:.0f} per gateway CPU-second, "
        f"{usage['index_bytes'] / usage['pair_count']:.1f} bytes a pair"
    )


def summarize_run(path: Path, quiet_p99_ms: float) -> str:
    """Return the throughput or the latencies in a report of `bench run`."""
    report = json.loads(path.read_bytes())
    step = report["steps"][0]
    latencies = step["measurements"]["latencies"]
    if path.stem in CLOSED_LOOP_RUNS:
        gateway_seconds = sum(step["usage"]["gateway_cpu_seconds"].values())
        figures = [
            f"{step['searches_per_second']:.0f}/s",
            f"{step['searches_per_cpu_second']:.0f} per CPU-second",
            f"gateway {1e6 * gateway_seconds / latencies['search']['count']:.1f} µs",
        ]
    else:
        template = "{} {p50_ms:.2f}/{p99_ms:.2f}/{p999_ms:.2f} ms"
        kinds = [kind for kind in ("search", "update") if kind in latencies]
        figures = [template.format(kind, **latencies[kind]) for kind in kinds]
    for kind in report["settings"]["background"]:
        figures.append(f"{latencies['search']['p99_ms'] / quiet_p99_ms:.2f}x quiet p99")
        figures.append(f"longest {kind} {latencies[kind]['max_ms']:.0f} ms")
    error_count = sum(group["count"] for group in step["measurements"]["errors"].values())
    figures.append(f"{error_count} errors, {report['check']['wrong_answers']} wrong")
    return ", ".join(figures)


def main() -> None:
    """Summarize the directory that the command line names."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_directory", type=Path)
    directory: Path = parser.parse_args().report_directory
    quiet_step = json.loads((directory / "quiet.json").read_bytes())["steps"][0]
    quiet_p99_ms = quiet_step["measurements"]["latencies"]["search"]["p99_ms"]
    print("Summary, with latencies as p50/p99/p99.9")
    print(f"load: {summarize_load(directory / 'load.json')}")
    for name in CLOSED_LOOP_RUNS + OPEN_LOOP_RUNS:
        print(f"{name}: {summarize_run(directory / f'{name}.json', quiet_p99_ms)}")


if __name__ == "__main__":
    main()
