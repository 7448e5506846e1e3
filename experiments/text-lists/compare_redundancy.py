"""Simulates replicated and erasure-coded text lists on 36 servers in three zones.

A stripe is a set of servers that hold the same segments' lists, with equal numbers in each zone.
One round reads blocks from every stripe, as a count or the last step of a page does.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

SERVER_COUNT = 36
ZONE_COUNT = 3
TRIAL_COUNT = 20_000
# With these, two rounds to 14 servers take 21 ms at p50 and 67 at p99, about as measured.
MEDIAN_CALL_MS = 1.8
CALL_SIGMA = 1.0
HEDGE_DELAY_MS = 15.0
SLOW_SERVER_MS = 200.0

Floats = NDArray[np.float64]


@dataclass
class Design:
    name: str
    stripe_width: int
    bytes_per_byte: float
    # The servers of a stripe that a round calls while all are healthy.
    called_count: int
    # The other servers whose replies replace that of one, and their bytes for each of its own.
    substitute_count: int
    substitute_bytes: int
    tolerated_failures: int


DESIGNS = [
    Design("3 replicas", 3, 3.0, 1, 1, 1, 2),
    Design("2 of 3 replicas", 3, 2.0, 2, 1, 1, 1),
    Design("parity 2+1", 3, 1.5, 3, 2, 2, 1),
    Design("Reed-Solomon 4+2", 6, 1.5, 6, 4, 4, 2),
]


def draw_calls(rng: np.random.Generator, delays: Floats) -> Floats:
    """Returns each trial's time of a call to each server, whose delay is infinite if down."""
    shape = (TRIAL_COUNT, len(delays))
    return np.array(MEDIAN_CALL_MS * rng.lognormal(0, CALL_SIGMA, shape) + delays)


def simulate_stripe(rng: np.random.Generator, design: Design, delays: Floats) -> Floats:
    """A gateway knows which servers are down, but not which is slow."""
    times = np.zeros(TRIAL_COUNT)
    is_replicated = design.substitute_count == 1
    candidates = np.flatnonzero(np.isfinite(delays) | (not is_replicated))
    first_calls = draw_calls(rng, delays)
    for server in candidates[: design.called_count]:
        others = np.sort(draw_calls(rng, np.delete(delays, server)), axis=1)
        # With two of three replicas, the blocks of a server are divided among both others.
        needed_count = design.called_count if is_replicated else design.substitute_count
        start = HEDGE_DELAY_MS if np.isfinite(delays[server]) else 0
        hedged = np.minimum(first_calls[:, server], start + others[:, needed_count - 1])
        times = np.maximum(times, hedged)
    return times


def simulate_page(rng: np.random.Generator, design: Design, delays: Floats) -> str:
    """Returns the p50 and the p99 of three rounds."""
    stripes = delays.reshape(-1, design.stripe_width)
    rounds = [
        np.max([simulate_stripe(rng, design, stripe) for stripe in stripes], axis=0)
        for _ in range(3)
    ]
    median, tail = np.percentile(np.sum(rounds, axis=0), [50, 99])
    return f"{median:.0f} / {tail:.0f}"


def estimate_outage(
    rng: np.random.Generator, design: Design, failure_count: int, is_zone_down: bool
) -> float:
    """Returns the probability that a stripe is unreadable after `failure_count` more failures."""
    is_down = np.tile(is_zone_down & (np.arange(SERVER_COUNT) % ZONE_COUNT == 0), (TRIAL_COUNT, 1))
    failed = np.argsort(rng.random(is_down.shape) + is_down, axis=1)[:, :failure_count]
    np.put_along_axis(is_down, failed, True, axis=1)
    counts = is_down.reshape(TRIAL_COUNT, -1, design.stripe_width).sum(axis=2)
    return float(np.mean(counts.max(axis=1) > design.tolerated_failures))


def main() -> None:
    rng = np.random.default_rng(1)
    numbers = np.arange(SERVER_COUNT)
    conditions = {
        "healthy": np.zeros(SERVER_COUNT),
        "one slow": np.where(numbers == 0, SLOW_SERVER_MS, 0),
        "one down": np.where(numbers == 0, np.inf, 0),
        "a zone down": np.where(numbers % ZONE_COUNT == 0, np.inf, 0),
        "a zone down, one slow": np.where(
            numbers % ZONE_COUNT == 0, np.inf, (numbers == 1) * SLOW_SERVER_MS
        ),
    }
    for design in DESIGNS:
        call_count = SERVER_COUNT // design.stripe_width * design.called_count
        zone_bytes = 1 + (design.substitute_bytes - 1) / ZONE_COUNT
        print(f"{design.name}: {design.bytes_per_byte} bytes a byte, {call_count} calls a round")
        print(f"  bytes read while a zone is down: {zone_bytes:.2f}")
        for name, delays in conditions.items():
            print(f"  p50 / p99 ms of three rounds, {name}: {simulate_page(rng, design, delays)}")
        for failure_count, is_zone_down in [(2, False), (3, False), (5, False), (1, True)]:
            outage = estimate_outage(rng, design, failure_count, is_zone_down)
            print(f"  outage with {failure_count} down{' and a zone' * is_zone_down}: {outage:.1%}")


if __name__ == "__main__":
    main()
