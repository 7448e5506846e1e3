# The baseline

The tag `baseline` is commit `eb5e9c6`. It is the first commit on which the whole main job was checked:
5 servers and 2 gateways, 1,000,000 generated documents and 1,863 court opinions, with the cluster,
privacy, model and input tests. One test failed at that commit: the merge policy's simulation of a
50,000,000-document import wrote each document three times or more.

The parts were written in parallel, so the baseline already has pair lists, batching, the one-round-trip
barrier and most of the kernel tuning. Their gains are in their own entries.

`GATEWAYS=2 scripts/benchmark-local.sh`, one run, on 32 cores at a load average of 60 to 100:

| Figure | Value |
|---|--:|
| Import, documents per gateway CPU-second, merges included | 10,164 |
| `firm`, searches a second at concurrency 256 | 22,593 |
| `firm`, searches per CPU-second | 9,672 |
| `common`, searches per CPU-second | 721 |
| `peak` at 3,000/s, search p50 and p99 | 4.8 and 138 ms |
| `real` at 1,000/s, p99 | 7.5 ms |
| Answers checked, and wrong | 329,890 and 0 |

The generator itself started searches 32 ms late at p99, so the latencies mostly measure the machine.
[performance-0.1.0.md](performance-0.1.0.md) compares the baseline with 0.1.0 on an idle one.
