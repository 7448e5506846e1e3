#!/usr/bin/env python3
# /// script
# requires-python = ">=3.10"
# dependencies = ["matplotlib"]
# ///
"""Plot the JSON reports of `sealdex bench run` and `sealdex bench merge`."""

import argparse
import json
from collections.abc import Mapping
from pathlib import Path
from typing import Literal, TypedDict

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter

FORMAT_VERSION = 1
PERCENTILE_STYLES: Mapping[Literal["p50_ms", "p99_ms"], str] = {
    "p99_ms": "-",
    "p50_ms": ":",
}
TIMELINE_KINDS = ("search", "update")


class Latencies(TypedDict):
    """The latencies of one kind of request."""

    count: int
    errors: int
    p50_ms: float
    p99_ms: float


class Measurements(TypedDict):
    """Latencies by request kind, in total and by Unix second."""

    latencies: dict[str, Latencies]
    timeline: dict[str, dict[str, Latencies]]


class Usage(TypedDict):
    """The cluster's status during a step."""

    server_count: int


class Step(TypedDict):
    """One level of load."""

    searches_per_second: float
    measurements: Measurements
    usage: Usage | None


def read_steps(path: Path) -> list[Step]:
    """Return the steps of the report at `path`, which must have no wrong answer."""
    try:
        report = json.loads(path.read_bytes())
    except (OSError, ValueError) as error:
        raise SystemExit(f"{path}: {error}") from error
    if "steps" not in report or report["format_version"] != FORMAT_VERSION:
        raise SystemExit(f"{path}: expected a run report with format_version {FORMAT_VERSION}")
    if report["check"]["wrong_answers"]:
        raise SystemExit(f"{path}: the run has wrong answers")
    steps: list[Step] = report["steps"]
    return steps


def configure_latency_axis(axes: Axes) -> None:
    """Give `axes` a logarithmic millisecond axis and a legend."""
    axes.set(yscale="log", ylabel="latency, ms")
    bottom, top = axes.get_ylim()
    axes.set_ylim(bottom / 1.5, top * 1.5)
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5) if top / bottom < 1000 else (1,)))
    axes.yaxis.set_major_formatter("{x:,g}")
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.legend()


def plot_latency(figure: Figure, paths: list[Path]) -> None:
    """Plot search latency against the achieved rate, with one color for each report."""
    axes = figure.add_subplot(xlabel="searches a second")
    for index, path in enumerate(paths):
        steps = read_steps(path)
        rates = [step["searches_per_second"] for step in steps]
        for key, style in PERCENTILE_STYLES.items():
            values = [step["measurements"]["latencies"]["search"][key] for step in steps]
            label = f"{path.stem} {key.removesuffix('_ms')}"
            axes.plot(rates, values, f"C{index}o{style}", label=label)
    axes.set_xlim(left=0)
    axes.xaxis.set_major_formatter("{x:,.0f}")
    configure_latency_axis(axes)


def plot_scaling(figure: Figure, steps: list[Step], p99_limit_ms: float) -> None:
    """Plot the highest rate with a search p99 within `p99_limit_ms` against the server count."""
    best_rates: dict[int, float] = {}
    for step in steps:
        if step["usage"] and step["measurements"]["latencies"]["search"]["p99_ms"] <= p99_limit_ms:
            count = step["usage"]["server_count"]
            best_rates[count] = max(best_rates.get(count, 0), step["searches_per_second"])
    if not best_rates:
        raise SystemExit(f"no step has a search p99 within {p99_limit_ms:g} ms")
    counts = sorted(best_rates)
    rate_per_server = best_rates[counts[0]] / counts[0]
    axes = figure.add_subplot(xlabel="servers", ylabel="searches a second", xticks=counts)
    rates = [best_rates[count] for count in counts]
    axes.plot(counts, rates, "o-", label=f"measured, p99 within {p99_limit_ms:g} ms")
    axes.plot(
        counts,
        [rate_per_server * count for count in counts],
        "k:",
        label="linear scaling",
    )
    axes.set(xlim=(0, None), ylim=(0, None))
    axes.yaxis.set_major_formatter("{x:,.0f}")
    axes.legend()


def plot_timeline(figure: Figure, steps: list[Step], events: list[tuple[float, str]]) -> None:
    """Plot latency and errors for each second, with a vertical line for each of `events`."""
    timeline = sorted(
        (
            (int(key), row)
            for step in steps
            for key, row in step["measurements"]["timeline"].items()
        ),
        key=lambda entry: entry[0],
    )
    origin = timeline[0][0]
    latency_axes, error_axes = figure.subplots(2, 1, sharex=True, height_ratios=[4, 1])
    for index, kind in enumerate(TIMELINE_KINDS):
        points = {second - origin: row[kind] for second, row in timeline if kind in row}
        if not points:
            continue
        for key, style in PERCENTILE_STYLES.items():
            values = [point[key] for point in points.values()]
            label = f"{kind} {key.removesuffix('_ms')}"
            latency_axes.plot(list(points), values, f"C{index}{style}", label=label)
        error_axes.plot(list(points), [point["errors"] for point in points.values()], f"C{index}")
    for unix_time, label in events:
        latency_axes.axvline(unix_time - origin, color="gray", linewidth=0.8)
        transform = latency_axes.get_xaxis_transform()
        latency_axes.text(unix_time - origin, 1.01, label, rotation=30, transform=transform)
    error_limit = max(1, error_axes.get_ylim()[1])
    error_axes.set(xlabel="seconds", ylabel="errors", ylim=(-0.1 * error_limit, error_limit))
    configure_latency_axis(latency_axes)


def parse_event(text: str) -> tuple[float, str]:
    """Parse UNIX_TIME=LABEL."""
    unix_time, label = text.split("=", 1)
    return float(unix_time), label


def main() -> None:
    """Write the plot that the command line selects."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=["latency", "scaling", "timeline"])
    parser.add_argument("reports", nargs="+", type=Path)
    parser.add_argument("--output", required=True, type=Path, help="an .svg or .png file")
    parser.add_argument("--title", default="")
    parser.add_argument("--p99-limit-ms", type=float, default=100, help="for scaling")
    parser.add_argument(
        "--event",
        type=parse_event,
        action="append",
        default=[],
        metavar="UNIX_TIME=LABEL",
        help="for timeline",
    )
    arguments = parser.parse_args()

    matplotlib.rcParams.update({"axes.grid": True, "grid.alpha": 0.3, "svg.fonttype": "none"})
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    figure.suptitle(arguments.title)
    steps = [step for path in arguments.reports for step in read_steps(path)]
    if arguments.plot == "latency":
        plot_latency(figure, arguments.reports)
    elif arguments.plot == "scaling":
        plot_scaling(figure, steps, arguments.p99_limit_ms)
    else:
        plot_timeline(figure, steps, arguments.event)
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
