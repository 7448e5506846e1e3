# Performance of 0.1.0

These figures precede verified replies. [Performance](../../docs/reference/performance.md) has the current ones.
[Benchmarking](../../docs/internals/benchmarking.md) defines the workload and the figures.

## One machine

1,000,000 documents on `sealdex local` with 5 servers, 1 gateway and default settings, at commit
`7b289c6`. The cluster and the load generator share 16 cores of a 32-core AMD EPYC virtual machine
(125 GiB, Linux 6.18, ext4) that ran nothing else. Each figure is given for three runs, with seeds
981 to 983, which were not used for tuning. All 5.5 million answers were checked; none was wrong
and no request failed. Like the gateway, the load generator keeps its searches on the first half of the cores,
which the baseline's generator does not.

The virtual CPUs waited 0.4 to 1.1 s a run for their host. **S3 needs such an uncontended host:** with waits of 26 s
or more, a merge raised p99 by [up to 14 times](../decisions/resources/background-cores.md#result).

| | Target | Three runs | Worst | Result |
|---|---|---|--:|---|
| S1 | `firm` searches per CPU-second of the whole cluster | 26,760; 29,334; 27,709 | 26,760 | |
| | 25 times Findex's best case | 80; 93; 96 | 80 | met |
| | 500 times OXT | 1,400; 19,000; 21,000 | 1,400 | met |
| | 0.5 times Tantivy in one process | 0.35; 0.37; 0.37 | 0.35 | **missed** |
| | the same with [32 searches in each request](../../docs/reference/http-api.md#search) | 0.54; 0.59; 0.60 | 0.54 | reached only this way |
| S2 | search kernel: 2 times Tantivy on `firm` | 2.34; 2.58; 2.36 | 2.34 | met |
| | 2 times on `common` | 13.4; 14.1; 14.6 | 13.4 | met |
| | 1 times on `real` | 1.26; 1.21; 1.21, and [twelve more](older-processor.md) | 1.05 | met |
| S3 | `peak` at 3,000 a second: p99 of 5 ms | 1.66; 1.74; 1.85 | 1.85 | met |
| | `firm` p99 at most 2 times during a stream of the commonest keyword | 1.15; 1.13; 1.18 | 1.18 | met |
| | during a merge of the whole index | 1.20; 1.22; 1.30 | 1.30 | met |
| | during an import | 1.23; 1.31; 1.26 | 1.31 | met |
| S4 | import: 10,000 documents per gateway CPU-second | 17,845; 18,091; 16,368 | 16,368 | met |
| | 4 GiB for each build: the gateway's peak with one build of the largest size | 3.50 in one import, on another machine | 3.50 | met |
| S5 | 50 index bytes a pair | 42.0; 42.0; 42.0 | 42.0 | met |
| | on `real` | 46.4; 46.0; 46.8 | 46.8 | met |

```sh
SEED=981 DURATION=8 taskset -c 0-15 scripts/benchmark-local.sh
sealdex import opinions.jsonl    # for `real`, on an empty cluster
sealdex bench run --seed 984 --mix real --file opinions.jsonl --rate 3000 --duration 8
```

Figures marked † are from commit `dd94148` on the same kind of machine, with seeds 931 to 933.
`real` is 1,863 US Supreme Court opinions from CourtListener, with 1,850,062 pairs; its cluster runs have seeds 984 to 986. The build's memory
is the gateway's `VmHWM` with `SERVERS=1 DOCUMENTS=840000`, which makes one segment. A gateway runs up
to [two such builds](../decisions/resources/core-separation.md#memory-of-two-builds) at once.

### Latency

| At 3,000 searches a second, ms | p50, worst run | p99, three runs | p99.9, worst run |
|---|--:|---|--:|
| `firm` | 0.84 | 1.55; 1.49; 1.57 | 1.9 |
| `firm` during streams of the commonest keyword | 0.94 | 1.78; 1.69; 1.85 | 2.3 |
| `firm` during a merge | 0.90 | 1.86; 1.81; 2.03 | 3.6 |
| `firm` during imports | 0.91 | 1.91; 1.95; 1.97 | 6.4 |
| `firm` during back-to-back batches of 1,000 documents | 1.29 | 5.95; 5.82; 5.92 | 9.2 |
| `peak` searches | 0.87 | 1.66; 1.74; 1.85 | 2.7 |
| `peak` updates | 5.38 | 8.45; 8.51; 8.77 | 9.9 |
| `real`, 168 IDs a search | 0.88 | 1.67; 1.77; 1.71 | 2.5 |

Searches wait while their gateway indexes a large batch. Other gateways must also read it first, which has raised their p99
to [tens or hundreds of milliseconds](../decisions/search/tail-index.md#result). Use an import for bulk loads.

![Search latency against load](../images/latency-one-machine.svg)

The plot † is the first of three sweeps. In the worst, p99 was 3.0 ms for `firm` and 7.2 ms for `peak` at 30,000 searches a
second, and 3.6 and 8.6 ms at 40,000.

```sh
sealdex bench run --seed 931 --mix peak --rate 1000,3000,10000,20000,30000,40000 --warmup 1 --duration 5
```

### Throughput

| Closed loop | Searches a second | Searches per CPU-second |
|---|--:|--:|
| `firm`, 256 concurrent | 60,300 to 64,800 | 26,800 to 29,300 |
| `firm`, 8 concurrent requests of 32, after a compaction | 90,900 to 96,400 | 41,600 to 46,400 |
| `common`, 8 concurrent | 3,670 to 3,820 | 1,770 to 1,870 |
| `real`, 256 concurrent | 39,600 to 41,000 | 15,400 to 16,400 |

S1 is the first row. An open loop † makes smaller batches: a CPU-second buys about 1,900 `firm` searches at 3,000 a second,
and 20,000 at 40,000. Beside 3,000 a second, the 410,000 IDs of the commonest keyword arrive in at most 32 ms.

### Other indexes

Searches a second in one process, on one core, with no network: the median of three runs. Each run
directly followed the cluster's run with the same seed, and S1 divides the figures of such a pair.
Tantivy ranged from 74,600 to 78,500 on `firm`. S2's ratios are from alternating passes over the same queries.

```sh
cargo run --release --manifest-path experiments/peers/Cargo.toml -- --seed 981 --pass-seconds 1 \
    --engines sealdex,tantivy,findex-numbers,bxt,bdxt,oxt --file opinions.jsonl
```

| Engine | `firm` | `common` | `real` | `firm` p99, µs | Bytes a pair |
|---|--:|--:|--:|--:|--:|
| Sealdex | 179,867 | 8,191 | 99,204 | 23 | 42.3 |
| Tantivy (plaintext) | 76,862 | 550 | 80,975 | 77 | 1.7 |
| Findex, no IDs (its best case) | 316 | 37 | 17,766 | 15,342 | 20.7 |
| BXT | 8,340 | 93 | 57,522 | 2,311 | 17.5 |
| BDXT without pair lists | 7,581 | 89 | 55,061 | 2,500 | 17.5 |
| OXT | 1.6 | 0.1 | 94 | 1,041,448 | 49.5 |

OXT ran 2 to 23 `firm` queries and one `common` query, so its figures are orders of magnitude.

### Distance from the roofline

| One `firm` search | CPU, µs | Source |
|---|--:|---|
| Random memory reads in one segment | 2 to 4 | [estimated from measured latencies](../decisions/index/search-kernels.md) |
| Search kernel on one segment | 4.9 to 5.7 | the runs above |
| Search kernel on four segments, as 5 servers hold them, batched | 5.6 | [one process](older-processor.md) |
| One TCP read and write, without parsing | 9.4 | [a minimal server](../decisions/search/http-search-path.md) |
| The async runtime | 1.2 | [a minimal tokio server](search-cpu.md) |
| **Whole cluster: gateway 25 to 28, servers 9 to 10** | **34 to 37** | S1 |
| With 32 searches in each request: gateway 13 to 15, servers 8 to 9 | 22 to 24 | the same runs |

Four segments, one TCP exchange and the runtime give a floor of 16.2 µs; the last two were measured on a newer EPYC. The cluster is at
2.1 to 2.3 times that, and half of Tantivy's rate allows 25 to 27 µs. The operating system has about 40% of the time,
and no function of ours has 3%. Of [twenty other designs](../decisions/resources/request-threads.md#options), only halving the shards gained
more than 10%, and it would put the whole index on one server. [Profile-guided optimization](../decisions/search/multi-search.md#options) gained 9%.

### Single operations

One run of `sealdex bench operations --duration 0.7 --bundle DIR/gateway-1`. A gateway gives its first answer
123 ms after its start.

| p50 / p99, ms (samples) | HTTP | CLI | Rust API |
|---|--:|--:|--:|
| firm search | 0.71 / 1.20 | 8.00 / 9.79 (87) | 0.59 / 0.92 |
| common search | 1.16 / 1.77 | 9.09 / 10.81 (78) | 1.00 / 1.49 |
| first 100 IDs for 1 of a document's terms | 0.92 / 5.09 | 9.54 / 14.34 (76) | 0.75 / 3.94 |
| first 100 IDs for 2 of a document's terms | 0.83 / 1.85 | 9.21 / 12.93 (78) | 0.71 / 1.56 |
| first 100 IDs for 3 of a document's terms | 0.78 / 1.14 | 9.28 / 10.75 (79) | 0.64 / 1.03 |
| first 100 IDs for 4 of a document's terms | 0.73 / 1.09 | 9.28 / 11.01 (77) | 0.65 / 0.99 |
| first 100 IDs for 6 of a document's terms | 0.75 / 1.14 | 9.28 / 10.62 (76) | 0.66 / 1.07 |
| first 100 IDs for 8 of a document's terms | 0.78 / 1.09 | 8.96 / 11.07 (81) | 0.62 / 0.94 |
| first 100 IDs for 12 of a document's terms | 0.80 / 1.06 | 9.41 / 11.13 (78) | 0.74 / 1.20 |
| first page for the commonest term | 4.22 / 6.21 (165) | 12.99 / 14.91 (55) | 3.89 / 7.33 (170) |
| every ID for the commonest term | 24.32 / 36.86 (29) | 55.30 / 59.39 (13) | 19.20 / 21.76 (37) |
| every ID for the 12 commonest terms together | 0.64 / 1.01 | 9.21 / 11.46 (79) | 0.52 / 0.92 |
| empty result for 3 common keywords | 0.52 / 0.83 | 8.19 / 10.81 (86) | 0.36 / 0.62 |
| empty result for an unknown keyword | 0.47 / 0.75 | 8.64 / 15.04 (79) | 0.38 / 0.76 |
| put, 60 keywords | 2.08 / 2.65 | 13.05 / 14.85 (54) | 1.77 / 3.06 |
| put, 10,000 keywords | 7.78 / 14.72 (88) | 50.17 / 58.62 (14) | 6.37 / 11.78 (106) |
| put, 1 kB file | 3.26 / 4.45 | 14.27 / 15.87 (49) | 2.08 / 3.29 |
| get, 1 kB file | 0.62 / 1.08 | 9.09 / 11.13 (79) | 0.38 / 0.65 |
| put, 100 kB file | 6.43 / 7.65 (109) | 17.54 / 19.71 (41) | 4.83 / 5.63 (145) |
| get, 100 kB file | 1.66 / 2.16 | 10.05 / 12.41 (70) | 1.13 / 1.65 |
| put, 10 MB file | 81.92 / 93.69 (9) | 89.60 / 108.03 (8) | 64.00 / 86.53 (11) |
| get, 10 MB file | 23.81 / 31.74 (28) | 48.64 / 59.90 (15) | 18.82 / 23.55 (36) |
| keyword being written | 0.77 / 1.22 | 9.15 / 20.61 (76) | 0.67 / 1.13 |
| put a batch of 1 | 2.29 / 3.04 (114) | 13.31 / 15.55 (41) | 1.97 / 2.69 (125) |
| delete a batch of 1 | 1.77 / 2.43 (142) | 9.54 / 11.33 (53) | 1.72 / 2.21 (135) |
| put a batch of 100 | 5.89 / 9.21 (64) | 18.18 / 19.97 (30) | 5.47 / 9.60 (59) |
| delete a batch of 100 | 3.07 / 7.13 (58) | 11.97 / 18.18 (33) | 2.73 / 9.21 (58) |
| put a batch of 10000 | 307.20 / 376.83 (3) | 532.48 / 598.01 (3) | 139.26 / 243.71 (3) |
| delete a batch of 10000 | 29.57 / 31.23 (3) | 83.45 / 114.69 (3) | 28.80 / 40.70 (3) |
| keyword with 99% of 100000 documents just deleted | 2.27 / 3.07 | 10.94 / 12.29 (66) | 2.06 / 2.90 |

### Against the baseline

The baseline, commit `eb5e9c6`, ran alternately with the runs above, under the same script and with its
own load generator, except for batches. No answer was wrong. The baseline already has pair lists and batching. The gains are CPU time
and latency for searches, above all beside other work. The costs are a larger index, and imports that mostly take more CPU time
and are mostly slower while searches run.

| Three runs | `eb5e9c6` | `7b289c6` |
|---|---|---|
| Index bytes a pair | 36.4 | 42.0 |
| Import, s | 15.5; 12.7; 13.2 | 12.1; 11.7; 12.5 |
| Import, documents per gateway CPU-second | 16,268; 21,251; 23,279 | 17,845; 18,091; 16,368 |
| `firm`, searches per CPU-second | 17,144; 16,682; 17,475 | 26,760; 29,334; 27,709 |
| `common`, searches per CPU-second | 1,027; 946; 946 | 1,772; 1,869; 1,817 |
| `peak` at 3,000 a second: p50, ms | 1.16; 1.33; 1.26 | 0.79; 0.81; 0.87 |
| p99 | 2.40; 3.06; 2.59 | 1.66; 1.74; 1.85 |
| p99.9 | 4.61; 6.37; 5.41 | 2.69; 2.73; 2.72 |
| Its updates: p99 | 8.70; 9.34; 8.89 | 8.45; 8.51; 8.77 |
| p99.9 | 9.9; 10.4; 9.7 | 9.9; 9.3; 9.7 |
| `firm` at 3,000 a second: p99, ms | 1.93; 2.25; 1.75 | 1.55; 1.49; 1.57 |
| during streams of the commonest keyword | 6.46; 6.17; 7.04 | 1.78; 1.69; 1.85 |
| during a merge | 45.05; 24.83; 29.05 | 1.86; 1.81; 2.03 |
| during imports | 13.95; 14.34; 13.57 | 1.91; 1.95; 1.97 |
| during batches | 492; 344; 224 | 5.95; 5.82; 5.92 |
| That merge, s | 24.2; 22.9; 22.2 | 14.9; 14.7; 15.6 |
| The slowest of those imports (100,000 documents), s | 2.1; 4.8; 2.1 | 2.8; 2.4; 2.6 |

## Full scale

50,000,000 documents with 3 billion pairs, on 40 servers (4 cores, 16 GiB) and 8 gateways (8 cores, 32 GiB),
with up to four load generators. Each is a separate AMD EPYC virtual machine. Settings are the defaults, with
HTTPS. The round trip is 2 ms, and each machine's traffic passes through one tunnel thread on its own cores.
The hosts are shared: they took 5 to 21% of a gateway's CPU time, so figures vary between runs.

The code is commit `66ca380`. F5 and one run of F2 are from `b98aa0f`, and the sections on scaling and memory name
their own. Every answer of F1 was checked, 1.8 million in all, and every answer of F5. Other runs checked a random
sample and every search for a document just updated: at least 12,000 answers each, except 408 for `common` and 13 for the
commonest keyword. None was wrong.

F1, F2 and F6 were repeated on one cluster at commit `7b289c6`, with a round trip of 3 ms and no wrong answer in a sample. Over 60 s, F1 had a p99 of 41 ms for searches and
44 ms for updates. **F2 missed its target in the first two of six runs:** p99 was 131, 117 and 73 ms over 30 s, then 87, 57 and 63 ms over 12 s.
The [cause is not established](../decisions/queries/alternatives-and-exclusions.md#full-scale). The import was merged after 8.7 minutes. It builds each document twice, so two
gateways reached only 6,200 documents per CPU-second.

| | Target | Measured | Result |
|---|---|---|---|
| F1 | `peak` at 3,000 a second for 10 minutes: search p99 50 ms | 37.6 ms in one run; p50 14.3, p99.9 75 | met; [170 ms while the whole index is merged](#latency-and-load) |
| | update p99 50 ms; merges keep up | 42.2 ms; 67 segments and no pending merge at the end | met |
| F2 | `peak` at 30,000 a second: p99 100 ms | 44, 60 and 59 ms in runs of 8, 45 and 30 s | met, up to 70,000 a second |
| F3 | `common`: p99 150 ms | 41 ms at 300 a second; 51 ms within F1 | met |
| | all 20.4 million IDs of the commonest keyword in 4 s | compressed: a median of 2.5 s in 17 searches, the slowest 4.03 s. Uncompressed, the default: 4.6 to 4.9 s | **missed** by default: 470 MB cross one 100 MB/s connection |
| | busiest server at most 1.3 times the mean | 1.08 in reply bytes; 2.2 in CPU time, with the leader's duties and a mean of 0.06 cores | met in bytes only |
| F4 | one server fails: no failed search, p99 500 ms over 10 s | no failed search in eight cases; at most 307 ms | met |
| F5 | 19 of 40 servers destroyed: nothing lost, searches back in 5 minutes | the last failed search started after 108 s | met |
| F6 | import in 15 minutes | searchable after 3.0 minutes, merged after 7.6 | met |
| | 200 bytes a pair on all disks | 180 when the merges ended, 156 two minutes later | met |
| F7 | throughput at p99 100 ms grows 6 times from 5 to 40 servers | from 35,000 or more to 200,000 a second: 5.7 times at most in the worst pair of runs | **missed** |
| F8 | p99 250 ms with an index of 4 times the memory | 147 ms at 3,000 a second | met |
| | 2 round trips with a distant gateway | p50 76 ms and p99 109 ms with a round trip of 30 ms to the servers | met |
| | 800 updates a second with 100 KB contents | held for 120 s beside 3,000 searches a second; update p99 83 ms, search p99 50 ms | met |

```sh
sealdex bench load --seed 211 --documents 50000000 --partition 0/4 --wait-for-merges  # F6; two gateways each
sealdex bench run --seed 216 --rate 3000 --duration 600                         # F1; shorter for F4 and F8
sealdex bench run --seed 215 --rate 30000 --duration 45 \
    --partition 0/4 --start-at TIME --check-fraction 0.01                       # F2; F7 alike
sealdex bench run --seed 213 --mix common --rate 300 --duration 12              # F3
sealdex bench run --mix commonest --concurrency 1 --duration 22                 # compressed
time sealdex search term0 >/dev/null                                            # also with --compress
sealdex bench run --seed 223 --rate 100 --duration 300 --timeout 10             # F5
sealdex bench run --seed 221 --duration 120 --content-bytes 100000              # F8
```

### Latency and load

![Search latency against load at full scale](../images/latency-full-scale.svg)

| Searches a second | p50, ms | p99 | p99.9 | Gateway cores, of 64 | Server cores, of 160 |
|--:|--:|--:|--:|--:|--:|
| 3,000 (F1) | 14 | 38 | 75 | 8.6 | 12.9 |
| 3,000, 20 s after the import's last merge | 15 | 171 | 238 | 8.5 | 12.3 |
| 10,000 | 16 | 40 | 61 | 10.5 | 13.6 |
| 30,000 | 20 | 44 | 95 | 16.5 | 18.3 |
| 50,000 | 26 | 59 | 105 | 21.3 | 22.7 |
| 70,000 | 37 | 84 | 138 | 26.6 | 27.8 |
| 80,000 | 58 | 124 | 161 | 30.3 | 29.9 |
| 100,000 | 99 | 264 | 344 | 31.6 | 33.1 |

All rows but the first are single steps of 6 or 8 s, and no request failed. The gateways' network is the limit. Between
10,000 and 70,000 a second, a further search costs 0.5 ms of CPU. That is three times the 0.17 ms that the kernel alone
would need (extrapolated from one segment).

**F1 included no merge of the largest segments.** By simulation, those are due together about every two hours at this update
rate. When all 8 gateways compacted the whole index beside F1's load, it took 4.6 minutes. Search p99 was 170 ms during
that time and update p99 156 ms. The slowest search took 2.2 s, and none failed.

### Failures

![Latency across seven failures](../images/failure.svg)

| Search p99 over 10 s, ms | Killed | Paused | Slowed by 300 ms | Cut off |
|---|--:|--:|--:|--:|
| The leader | 236 | 248 | 254 | 307 |
| Another server | 42 | 32 | 39 | 37 |

The peaks before the first failure recur every 2 s. Such peaks followed the release of gigabytes of memory on a generator
or a gateway, so the virtual machines are the [likely cause](full-scale.md#stalls-every-two-seconds).

For F5, 19 servers were destroyed within 9 s, among them the leader and two whole replica groups. Gateways
rebuilt the lost segments from the records. Searches failed meanwhile, and all 240,448 updates succeeded.
The 21 survivors then served 3,000 searches a second at a p99 of 46 ms. Six minutes after the loss, 21 segments were still
waiting for another replica. `sealdex verify` then decoded and authenticated every object, and reported nothing but
the 19 unreachable servers.

### Scaling

![Throughput against the number of servers](../images/scaling.svg)

`peak` on 7,000,000 documents, about the most that 5 servers hold in memory, in steps of 5 s. The code is `70f474f`, and
for 40 servers has the shard count of `66ca380`. The plot shows the first run of each size.

| Servers | Gateways | Highest step with p99 within 100 ms, by run | Its p99, ms |
|--:|--:|---|---|
| 5 | 1 | 35,000; 32,500; 35,000. No higher step was run | 28; 34; 65 |
| 10 | 2 | 60,000; 65,000; 65,000. No higher step was run | 51; 97; 53 |
| 20 | 4 | 120,000; 120,000; 130,000 | 95; 77; 82 |
| 40 | 8 | 200,000; 220,000 | 92; 98 |

Three lower steps on 5 servers, and one on 20, exceeded 100 ms. At 200,000 a second the 40 servers use 18 of their
160 cores. The limit is each gateway's network, which carries 37 messages for a batch on 40 servers and about 6 on five.

### An index larger than memory

The same documents on 5 servers at commit `5467f96`. Each held 10.1 to 11.4 GB of segments, and another process left it
2.8 GB of available memory. In single steps of 4 s, p99 was 39 to 44 ms up to 1,500 searches a second, and 147 ms at 3,000.
There each server read 32,000 to 62,000 pages a second, so this needs a fast SSD. The hosts may have cached the disks.
