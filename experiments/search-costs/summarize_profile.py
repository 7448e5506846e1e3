#!/usr/bin/env python3
"""Print the shares of CPU time by category, for a file that `perf record -g` wrote.

A sample in the kernel counts for the first category that matches any of its kernel frames. Another
sample counts by its own symbol, so inlined code counts for its caller.
"""

import argparse
import re
import subprocess
from collections import Counter

KERNEL_CATEGORIES = {
    "Wakeups, context switches": r"try_to_wake_up|schedule|futex|epoll|eventfd|nanosleep",
    "TCP": r"tcp_|sock_|net_rx",
    "Files, fsync": r"sync|ext4|shmem|openat|mkdir|statx",
    "Allocation, copies, page faults": r"page_fault|madvise",
    "Other kernel": r"",
}
USER_CATEGORIES = {
    "Allocation, copies, page faults": r"^_?mi_|memmove|memset|alloc::raw_vec",
    "Search, without its messages": r"sealdex_(scheme|segment|text|client::search)|aes::|simd",
    "Updates, log, barriers": r"sealdex_(client|replica|protocol|server|storage)|openraft|blake3",
    "TLS, framing": r"rustls|aws_lc|sealdex_transport|postcard",
    "HTTP, JSON, access, audit": r"sealdex_(gateway|api)|hyper|http|axum|serde_json|prometheus",
    "tokio, timers, locks": r"tokio|futures|mio|parking_lot|clock_gettime|syscall|sealdex_process",
    "Other user code": r"",
}
KERNEL_START_ADDRESS = 1 << 63


def classify_sample(lines: list[str]) -> str:
    """Return the category of a stack, which has an address and a symbol on each line."""
    frames = [line.strip().partition(" ") for line in lines]
    kernel = [symbol for address, _, symbol in frames if int(address, 16) >= KERNEL_START_ADDRESS]
    categories, text = (KERNEL_CATEGORIES, kernel) if kernel else (USER_CATEGORIES, frames[0][2:])
    return next(name for name, pattern in categories.items() if re.search(pattern, " ".join(text)))


def main() -> None:
    """Print a line for each category."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile")
    parser.add_argument("--total", type=float, default=100, help="what the shares add up to")
    arguments = parser.parse_args()
    command = ["perf", "script", "--input", arguments.profile, "--fields", "ip,sym"]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    stacks = [stack.strip().splitlines() for stack in output.split("\n\n") if stack.strip()]
    counts = Counter(map(classify_sample, stacks))
    for name in KERNEL_CATEGORIES | USER_CATEGORIES:
        print(f"{arguments.total * counts[name] / len(stacks):6.1f} {name}")


if __name__ == "__main__":
    main()
