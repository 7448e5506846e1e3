#!/usr/bin/env python3
"""Print a Markdown table of when machines finished each phase, and where their time went.

README.md describes the plan and the columns.
"""

import argparse
import gzip
import json
import math
import statistics
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Sample = dict[str, float]

# Background work keeps a counter from ever stopping, so this share of its increase ends a phase.
FINISHED_SHARE = 0.995
BUSY_STATES = ("cpu_user", "cpu_nice", "cpu_system", "cpu_irq", "cpu_softirq")
COLUMNS = (
    "Phase | Half done, s | 90% | Last | Computing | Other CPU | Steal | I/O wait | Idle | "
    "Link | Disk | Last machine: work, CPU for its work, steal"
)


@dataclass
class Span:
    """One machine's samples at the start and at the end of a period."""

    first: Sample
    last: Sample

    @classmethod
    def from_samples(cls, samples: list[Sample], start: float, end: float) -> "Span":
        """Take the samples that are nearest to the Unix times `start` and `end`."""
        first, last = (min(samples, key=lambda s: abs(s["time"] - time)) for time in (start, end))
        return cls(first, last)

    def get_increase(self, *counters: str) -> float:
        """Return the sum of the increases of `counters`."""
        return sum(self.last.get(name, 0) - self.first.get(name, 0) for name in counters)

    def get_core_seconds(self) -> float:
        """Return the length of the period, multiplied by the number of cores."""
        return self.get_increase(*BUSY_STATES, "cpu_steal", "cpu_iowait", "cpu_idle")


def find_finish_time(samples: list[Sample], counter: str, start: float, end: float) -> float:
    """Return when `counter` had FINISHED_SHARE of its increase from `start` to `end`."""
    span = Span.from_samples(samples, start, end)
    threshold = span.first.get(counter, 0) + FINISHED_SHARE * span.get_increase(counter)
    return next(s["time"] for s in samples if s["time"] >= start and s.get(counter, 0) >= threshold)


def format_shares(spans: list[Span], link_bytes_per_second: float) -> list[str]:
    """Return the shares of the cores, of the link and of the disk over all `spans`."""

    def sum_increases(*counters: str) -> float:
        return sum(span.get_increase(*counters) for span in spans)

    computing = sum_increases("process_cpu")
    parts = [computing, max(0, sum_increases(*BUSY_STATES) - computing)]
    parts += [sum_increases(state) for state in ("cpu_steal", "cpu_iowait", "cpu_idle")]
    shares = [part / sum(span.get_core_seconds() for span in spans) for part in parts]
    link_bytes = max(sum_increases("sent_bytes"), sum_increases("received_bytes"))
    shares.append(link_bytes / link_bytes_per_second / sum_increases("time"))
    shares.append(sum_increases("disk_busy") / sum_increases("time"))
    return [f"{share:.0%}" for share in shares]


def describe_last_machine(spans: dict[str, Span], counter: str) -> str:
    """Compare the machine that finished last with the median one."""
    name = max(spans, key=lambda name: spans[name].last["time"])
    work = {name: span.get_increase(counter) for name, span in spans.items()}
    cost = {name: span.get_increase("process_cpu") / work[name] for name, span in spans.items()}
    ratios = [f"{values[name] / statistics.median(values.values()):.2f}" for values in (work, cost)]
    steal = spans[name].get_increase("cpu_steal") / spans[name].get_core_seconds()
    return f"{name}: {', '.join(ratios)}, {steal:.0%}"


def build_rows(plan: dict[str, Any], samples: dict[str, list[Sample]]) -> list[list[str]]:
    """Return the cells of each phase in `plan`."""
    rows = []
    finish_times: dict[str, dict[str, float]] = {}
    for phase in plan["phases"]:
        names, origin, end = plan["roles"][phase["role"]], phase["start"], phase["end"]
        starts = finish_times[phase["after"]] if "after" in phase else dict.fromkeys(names, origin)
        ends = dict.fromkeys(names, end)
        times, cutoff, description = [""] * 3, end, ""
        if counter := phase.get("counter"):
            ends = {
                name: find_finish_time(samples[name], counter, starts[name], end) for name in names
            }
            ordered = sorted(ends.values())
            # Of 8 machines, 7 count as 90%: otherwise the long tail would always be empty.
            quantiles = [ordered[max(0, math.floor(len(names) * q) - 1)] for q in (0.5, 0.9, 1)]
            times, cutoff = [f"{time - origin:.0f}" for time in quantiles], quantiles[1]
            spans = {
                name: Span.from_samples(samples[name], starts[name], ends[name]) for name in names
            }
            description = describe_last_machine(spans, counter)
        finish_times[phase["name"]] = ends
        active = [Span.from_samples(samples[n], starts[n], min(ends[n], cutoff)) for n in names]
        shares = format_shares(active, plan["link_bytes_per_second"])
        rows.append([phase["name"], *times, *shares, description])
    return rows


def main() -> None:
    """Print the table for the files that the command line names."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path, help="JSON file with the roles and the phases")
    parser.add_argument("directory", type=Path, help="has MACHINE/samples.jsonl.gz")
    arguments = parser.parse_args()
    samples = {
        path.parent.name: list(map(json.loads, gzip.decompress(path.read_bytes()).splitlines()))
        for path in arguments.directory.glob("*/samples.jsonl.gz")
    }
    print(f"| {COLUMNS} |\n|---|{'--:|' * 10}---|")
    for row in build_rows(json.loads(arguments.plan.read_bytes()), samples):
        print(f"| {' | '.join(row)} |")


if __name__ == "__main__":
    main()
