# One machine, with verified replies

The figures of [0.1.0](performance-0.1.0.md) precede verification, so they were measured again. The [summary](#summary)
is at the end. These runs used all 32 cores; the earlier ones were pinned to 16. Each step had a warm-up of 2 s.
The query seed of each `bench run` was the corpus seed followed by the command's index: 72010, 72011 and so on.

## Against 0.1.0

For each of the seeds 7201 to 7203, `scripts/benchmark-local.sh` loaded a new cluster and ran these in order, and `experiments/peers` followed.
`6692c29` has no `day` mix and ran the first three.

```sh
sealdex bench run --mix firm --concurrency 256 --duration 8
sealdex bench run --mix firm --concurrency 256 --searches-per-request 32 --duration 4
sealdex bench run --mix peak --rate 3000 --duration 12
sealdex bench run --mix day --rate 3000 --duration 12 --no-repeats
sealdex bench run --mix day --rate 14000,16000 --duration 4 --connections 2048
```

| | `e88d43a` | `6692c29` |
|---|---|---|
| Wait for the host, s | 1.0; 0.4; 4.9 | 0.3; 0.6; 0.6 |
| Import, s | 15.1; 11.4; 10.8 | 12.2; 10.1; 9.8 |
| Bytes a pair on all disks | 184.0 | 150.4 |
| `firm`, closed loop: gateway CPU, µs a search | 41; 45; 41 | 22; 28; 27 |
| Server CPU | 13; 14; 13 | 8; 10; 10 |
| Kernel, searches a second: `firm` | 147,249; 164,180; 139,338 | 203,570; 198,276; 221,331 |
| `common` | 7,540; 7,365; 6,281 | 9,813; 9,115; 10,201 |
| `real` | 59,960; 68,258; 51,051 | 101,333; 94,834; 103,362 |
| `peak` at 3,000: cores | 2.83; 2.69; 2.66 | 2.27; 2.53; 2.48 |
| Search p50, ms | 1.08; 1.03; 0.99 | 0.85; 0.93; 0.87 |
| Search p99.9 | 4.1; 3.6; 3.8 | 2.9; 3.0; 2.6 |
| `day` at 3,000: cores | 2.77; 2.83; 2.66 | |
| `day` at 14,000: search p99, ms | 71; 10; 12 | |
| at 16,000 | 283; 36; 136 | |

By medians, a `firm` search costs 18 µs more: about 15 in the gateway and 3 in the servers. The kernel on one segment costs 2 µs more.
These runs took no profile, so they do not separate verification from the other changes.

## Against OpenSearch

`experiments/opensearch/run.sh` and `scripts/benchmark-local.sh` alternated at `224e196`. Each rate was a separate
`bench run --mix day --connections 2048`, of 12 s at 3,000 a second and 4 s above. A sweep ended after two successive steps with p99 over 50 ms, or one over 300 ms.
The JIT warm-up lasted 40 s, with 1% of its answers checked.

| System | Rate | Achieved | Cores | p50, ms | p99 |
|---|--:|---|---|---|---|
| OpenSearch | 3,000 | 2,993; 2,996; 2,977 | 7.99; 8.71; 8.54 | 3.7; 4.2; 3.9 | 39; 53; 87 |
| | 6,000 | 5,933; 5,991; 6,004 | 15.5; 12.8; 13.0 | 21; 4.1; 4.1 | 202; 63; 191 |
| | 9,000, first run | 7,861, with 65 replies of 503 | 18.8 | 541 | 799 |
| Sealdex | 3,000 | 3,008; 2,991; 2,998 | 2.75; 2.91; 2.75 | 1.1; 1.3; 1.1 | 2.9; 6.1; 2.9 |
| | 12,000 | 12,065; 12,055; 11,997 | 2.78; 2.87; 2.96 | 3.3; 3.8; 4.3 | 7.1; 10.5; 10.9 |
| | 20,000 | 19,475; 18,089; 16,917 | 2.88; 2.91; 2.89 | 196; 477; 516 | 317; 557; 778 |

- Sealdex saturates with 3 of 32 cores busy. That suggests a serial stage, which was not located. A second gateway was not tried.
- Its CPU use is nearly the same at 3,000 and 12,000 a second, so a cheaper search alone is unlikely to reach a fifth of OpenSearch's.
- OpenSearch exceeded 50 ms while its median was 4 ms, so its tail and not its capacity ended two sweeps. A longer warm-up or longer steps might favor it.
  The host's wait covers a whole run, import included, and cannot be assigned to a step.

## Summary

1,000,000 documents on 5 servers and 1 gateway with default settings, sharing an otherwise idle 32-core AMD EPYC virtual machine (125 GiB)
with the load generator. Commit `e88d43a` alternated three times with 0.1.0 (`6692c29`), which does not verify replies. Each used its own
generator and new seeds, 7201 to 7203. Every answer was checked: none was wrong, and no request failed. The virtual CPUs waited
0.3 to 4.9 s a run for their host. Steps lasted 4 to 12 s.

```sh
SEED=7201 scripts/benchmark-local.sh target/release/sealdex bench run --seed 72010 --mix firm --concurrency 256 --duration 8
cargo run --release --manifest-path experiments/peers/Cargo.toml -- --seed 7201 --pass-seconds 1 \
    --engines sealdex,tantivy --file opinions.jsonl
```

| | Three runs | 0.1.0 | Goal |
|---|---|---|---|
| `firm`, closed loop: searches per CPU-second | 18,662; 16,980; 18,488 | 33,153; 26,591; 27,612 | no lower: **missed** |
| with [32 searches a request](../../docs/reference/http-api.md#search) | 25,030; 28,381; 27,517 | 43,738; 43,787; 41,602 | |
| `firm`, closed loop: searches a second | 44,642; 40,397; 44,012 | 70,682; 59,585; 61,859 | |
| Search kernel on one core, times plaintext Tantivy's speed: `firm` | 1.97; 2.08; 1.95 | 2.55; 2.65; 2.65 | 2: **missed** |
| `common` | 12.4; 11.5; 14.8 | 15.5; 14.3; 16.1 | 2 |
| `real`, 1,863 court opinions | 0.80; 0.82; 0.91 | 1.20; 1.13; 1.22 | 1: **missed** |
| Import: documents per gateway CPU-second | 16,476; 16,733; 16,108 | 14,981; 18,524; 19,618 | 10,000 |
| Index bytes a pair | 53.0 | 42.0 | 60 |
| `real`, one segment | 55.9 | 47.0 | 60 |

| p99 at 3,000 searches a second, ms | Three runs | 0.1.0 |
|---|---|---|
| `peak` searches | 2.4; 2.3; 2.2 | 1.9; 2.0; 1.8 |
| `peak` updates | 10.0; 9.7; 9.6 | 142; 8.8; 8.6 |
| `day` searches, none repeated | 3.2; 3.4; 2.9 | |
| `day` updates | 10.0; 10.4; 9.9 | |

Not measured on this code: searches during imports and full merges, or on a newly started gateway, and the memory of the largest build.

### Against plaintext OpenSearch

Commit `224e196` alternated three times with [OpenSearch 3.5](../../experiments/opensearch/README.md) on `day`, on the same kind of machine, with seeds 7101 to 7103.
Both keep three copies. OpenSearch's warm-up was shortened from 60 to 40 s, and its latency includes an adapter. No answer was wrong.

| | Sealdex | OpenSearch |
|---|---|---|
| Busy cores at 3,000 searches a second | 2.75; 2.91; 2.75 | 7.99; 8.71; 8.54 |
| Search p99 at 3,000, ms | 2.9; 6.1; 2.9 | 39; 53; 87 |
| at 6,000 | | 202; 63; 191 |
| at 12,000 | 7.1; 10.5; 10.9 | |
| at 20,000, not sustained | 317; 557; 778 | |
| Wait for the host, s a run | 0.2; 0.5; 0.2 | 185; 24; 1.3 |

**Sealdex uses a third of OpenSearch's CPU time; the goal is a fifth.** Its highest step with p99 under 50 ms in every run was 12,000 a second:
at `e88d43a`, 14,000 passed twice and 16,000 once. OpenSearch passed 3,000 once, no lower rate was run, and two of its runs had a contended host.
The goal of five times its rate is therefore **not established**.
