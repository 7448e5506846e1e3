# CPU time of an undivided cluster, build options and the import of label fields

Each comparison ran on a 32-core AMD EPYC virtual machine, with one server and one gateway. The builds are release builds of Rust 1.95.

## Searches beside updates

Each commit imported 300,000 texts, not the million of the target, with `bench load --archive --seed 4401 --wait-for-merges`. They then alternated on
`bench run --mix archive --rate 3000 --update-rate 1000 --duration 15 --connections 2048`, with seeds 4401 to 4404, the generator of `9a4c3607` and a restart before each run.
Each kept its cluster, so a round includes the merges that the earlier ones caused. The fourth lasted 10 s, under `perf`. No request failed and no answer was wrong.

| Round | `c8abd800`: CPU µs a search | p50/p99 ms | `9a4c3607`: CPU µs a search | p50/p99 ms |
|---|--:|--:|--:|--:|
| 1 | 757 | 2.25/5.34 | 715 | 2.29/5.54 |
| 2 | 809 | 2.37/6.05 | 926 | 2.38/6.17 |
| 3 | 2,048 | 2.69/8.26 | 1,952 | 2.65/7.42 |
| 4, profiled | 1,308 | 2.64/7.97 | 1,101 | 2.69/7.93 |

No slowdown shows, but these runs cannot exclude one of a few percent: the CPU time depends on which segment builds fall into a run.
In the fourth round, the threads that build segments had 6,075 and 3,262 samples, and those that serve requests 10,257 and 10,451.
A search with its share of updates moves 6 to 8% more bytes: 11.6, 12.3 and 11.7 KB against 10.7, 11.6 and 11.0.

A second comparison, with `48079ab3`, started each run of 10 s from a fresh copy of 100,000 imported texts. The host took 18 and 9 s of CPU time in the first round.

| Round | `c8abd800`: CPU µs a search | p50/p99 ms | Bytes | `48079ab3`: CPU µs a search | p50/p99 ms | Bytes |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 894 | 4.16/28.93 | 7,913 | 812 | 3.28/9.73 | 8,639 |
| 2 | 871 | 2.51/6.72 | 7,581 | 740 | 2.37/5.86 | 8,515 |
| 3 | 670 | 1.83/4.61 | 7,161 | 608 | 1.89/4.61 | 8,175 |

Again no slowdown shows, and the ranges overlap. The bytes are 9 to 14% higher, for a reason that was not found.

## Fat LTO and profile-guided builds

**Their gain is not measured, because neither build finished in the 870 s allowed.** The release profile is unchanged.
The builds ran side by side at different priorities, so their durations do not compare.

| Build of `9a4c3607` | Duration, s | CPU s |
|---|--:|--:|
| Thin LTO, as released | 695 | 5,090 |
| `lto = "fat"` and `codegen-units = 1` | stopped after 860, in the last crate | |
| `-Cprofile-generate` | 435 | 4,356 |
| Training: an import of 30,000 texts, and 15 s of searches and updates | 142 | |
| `-Cprofile-use` | stopped after 283, in the last crate | |

The profiles were merged with `llvm-profdata` of LLVM 22, the compiler's version.

## Importing label fields

`sealdex import` loaded 300,000 documents without text into a new cluster. Each has ten labels `FIELD:VALUE`, drawn evenly from 3, 10, 30, 100, 300, 1,000, 3,000, 10,000, 100,000 and 1,000,000 values.

| CPU s, gateway + server | 1 | 2 | 3 |
|---|--:|--:|--:|
| `d5e956bc` | 4.56 + 0.80 | 4.48 + 0.77 | 4.65 + 0.72 |
| `9a4c3607` | 8.64 + 0.88 | 8.60 + 0.90 | 7.98 + 0.89 |
| Ratio | 1.78 | 1.81 | 1.65 |

One run of `c8abd800` took 8.37 + 0.84 s. One profile of each (`perf record -e cpu-clock -F 500`) has 2,547 and 4,296 samples. The threads that build segments went from 799 to 2,251, which is 83% of the increase.

| Functions with the largest increases | Added samples | Share of the increase |
|---|--:|--:|
| Scheduling: `finish_task_switch`, `__schedule`, `sched_yield` and crossbeam's work stealing | 471 | 27% |
| Decoding: postcard's varints, `Record::get_details` and `from_utf8` | 283 | 16% |
| Facet and sample sections, which `d5e956bc` does not build, with the parsing of their labels | 253 | 14% |

So no single function is the cause. The profile has no call stacks. It suggests that a build decodes each record several times, and that the pool's idle threads spin
between short parallel stages, which would cost less on fewer cores. Neither was tested by a change.
