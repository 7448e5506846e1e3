# What the fixes after the third release cost

`b6d62bf` and `6c8f4e8` alternated three times on an otherwise idle 32-core AMD EPYC virtual machine, with 1,000,000 documents on 5 servers and 2 gateways.
Every answer was checked, and none was wrong.

```sh
GATEWAYS=2 scripts/benchmark-local.sh target/release/sealdex bench run --mix firm --concurrency 256 --duration 6
GATEWAYS=2 scripts/benchmark-local.sh target/release/sealdex bench run --mix peak --rate 3000 --duration 8
```

Both steps ran in one cluster, followed by `add --sync` of 2,000 one-line files, twice.

| | `b6d62bf` | `6c8f4e8` |
|---|---|---|
| `firm`, searches a second | 73,135; 71,343; 72,148 | 67,870; 69,561; 67,740 |
| `peak`, search p99, ms | 2.5; 2.5; 2.5 | 2.4; 2.6; 2.6 |
| `peak`, update p50, ms | 7.0; 6.9; 7.0 | 7.0; 6.9; 7.2 |
| `peak`, update p99, ms | 194; 317; 360 | 255; 272; 354 |
| Import, documents per gateway CPU-second | 6,909; 8,700; 9,097 | 8,620; 8,768; 9,313 |
| First `add --sync`, s | 0.76; 0.80; 0.72 | 0.79; 0.78; 0.95 |
| Unchanged `add --sync`, s | 0.38; 0.35; 0.31 | 0.40; 0.39; 0.36 |

Closed-loop searches lost 6%. No profile was taken, and the fixes were not timed one by one. The lock on each socket read and write, and the charge for each
parsed query, are on that path. The other ranges overlap. Text corpora, restores, removals and upgrades were not timed: each bug's file says what it adds there.

## The later fixes

`83b5096` and `a4b449f` alternated three times on the same kind of machine and cluster. After the load and one `compact`, one document was added and
deleted, and the steps below followed in this order. No answer was wrong.

| | `83b5096` | `a4b449f` |
|---|---|---|
| `compact` after that one delete, s | 0.12; 0.12; 0.13 | 21.3; 17.2; 19.2 |
| `firm`, answers checked in a run of 6 s | 515,737; 501,382; 437,123 | 530,387; 440,054; 508,585 |
| `peak`, gateway CPU time for each search, ms | 0.70; 0.66; 0.87 | 0.73; 0.85; 0.71 |
| First `add --sync` of 500 contracts as text, s | 0.73; 0.71; 0.88 | 1.39; 1.62; 1.41 |
| Unchanged `add --sync`, s | 0.55; 0.30; 0.55 | 0.55; 0.47; 0.59 |

`compact` now rewrites every run, so that servers [cannot see which one had a deletion](../bugs/fixed/storage/purge-reveals-deleted-document.md). Adding text takes twice as long;
a model tester measured 1.37 CPU seconds instead of 0.08 for the extraction of 26.8 MB of contracts, once. The other ranges overlap.

## Padded segments and the fsync of the audit log

`02e92fa8` and `5981e486` alternated three times on the same kind of idle machine and cluster, whose processes share one disk. An append with its fsync took 0.20 to 0.27 ms before each run.
`day` at 3,000 a second for 6 s with 600 users followed the first two commands above, and then the three `add` commands. No request failed, and no answer was wrong.

| | `02e92fa8` | `5981e486` |
|---|---|---|
| Import, documents a second | 55,296; 80,054; 80,674 | 45,408; 45,378; 46,399 |
| with the merges that follow, s | 35.1; 22.3; 24.4 | 39.1; 37.1; 43.8 |
| documents per gateway CPU-second | 6,208; 8,077; 8,617 | 6,846; 7,071; 7,101 |
| Index bytes a pair; on all disks just after the load | 50.4; 354 | 74.4; 497 |
| `firm`, searches a second | 59,506; 61,569; 64,540 | 55,510; 56,585; 53,089 |
| searches per CPU-second | 8,523; 8,502; 9,146 | 7,648; 8,045; 7,377 |
| `peak`, search p50, ms | 1.3; 1.2; 1.1 | 2.0; 1.7; 2.0 |
| search p99 | 3.0; 3.2; 2.7 | **186; 255; 381** |
| update p50 | 7.8; 7.6; 7.3 | 8.5; 7.9; 8.6 |
| update p99 | 167; 387; 408 | 338; 520; 594 |
| `day`, search p50, ms | 1.4; 1.3; 1.2 | 2.0; 1.7; 1.7 |
| search p99 | 3.1; 2.8; 2.7 | 4.4; 7.2; 3.4 |
| update p99 | 11.8; 11.2; 10.8 | 12.8; 23.7; 11.5 |
| `add` of 511 contracts as text, 26 MiB, s | 1.65; 1.40; 1.53 | 1.63; 1.55; 1.60 |
| of four texts of 8 MB | 1.58; 1.19; 1.18 | 1.41; 1.30; 1.65 |
| of four random files of 100 MB | 1.70; 1.61; 1.43 | 1.52; 1.60; 1.49 |

By the medians, closed-loop searches lost 10% and the import 43%. The index grew by 48%, and the ranges of the uploads overlap.

**The search p99 of `peak` rose from 3 ms to hundreds.** Its updates already had such stalls, and searches now share them. The likely cause is that the [audit record's fsync](../bugs/fixed/access/audit-records-can-be-lost.md) waits behind the servers'
writes and deletions on the same disk. That is inferred: no profile was taken, the fixes were not timed one by one, and a gateway with its own disk was not tried.

Not timed: 40 machines, text corpora, and the first start of a gateway, which now reads the [padding](../bugs/fixed/storage/segment-size-reveals-keyword-count.md).

### Beside other load

`02e92fa8` and `48b0bc50` alternated three times with 300,000 documents on 5 servers and 2 gateways. The machine had a load average of 130 to 210 from other programs, which also shared its disk.
No request failed, and no answer was wrong.

| | `02e92fa8` | `48b0bc50` |
|---|---|---|
| Index bytes a pair, two runs | 50.9; 50.9 | 77.1; 77.1 |
| Index of 1,863 court opinions, MiB, one run | 173.06 | 173.06 |
| `firm`, searches a second | 10,206; 13,550; 16,989 | 8,614; 9,115; 11,443 |
| `firm`, searches per CPU-second | 6,931; 6,285; 6,733 | 5,155; 5,418; 5,328 |
| `peak`, search p50, ms | 27; 16; 10 | 33; 42; 37 |
| An append with its fsync after the run, ms | 0.7; 1.9; 0.5 | 2.9; 2.6; 0.9 |

## Hyphenated phrases, walls without extra steps, and inodes for each source

`ecb3858e` and `f08dd3da` alternated three times on an idle machine, with the cluster and the first two commands of the first table (`firm` for 5 s). `peak` then ran a second time with the audit
directories in memory, and `add --sync` of 5,000 one-line files ran twice. No request failed, and no answer was wrong.

| | `ecb3858e` | `f08dd3da` |
|---|---|---|
| `firm`, searches a second | 57,987; 58,424; 59,604 | 54,177; 54,040; 51,625 |
| `peak`, search p99, ms | 319; 334; 307 | 285; 289; 385 |
| update p99 | 717; 518; 492 | 506; 590; 569 |
| Second `peak`, search p99, ms | 2.8; 2.5; 2.7 | 2.7; 3.3; 2.8 |
| update p99 | 10.8; 14.0; 10.5 | 10.7; 16.9; 10.9 |
| First `add --sync`, s | 3.52; 3.41; 3.69 | 3.68; 3.54; 3.48 |
| Unchanged `add --sync`, s | 0.95; 0.82; 0.96 | 1.03; 0.93; 0.98 |

Closed-loop searches lost another 8%, in the gateways' CPU time. No profile was taken, so it is not known which fix costs that. The other ranges overlap.

The second `peak` was meant to show that the audit log's fsync causes the searches' p99. It does not: the updates' stalls vanished too, so the two runs differ in more than that directory.
It does show that the stalls are not permanent.

## Containers and the fixes around them

`d5e956bc` and `7ef561d4` alternated three times on an otherwise idle 32-core AMD EPYC virtual machine, with 500,000 documents on 5 servers and 2 gateways.
No search or update failed, and no answer was wrong. These steps ran in one cluster, under `DOCUMENTS=500000 GATEWAYS=2 scripts/benchmark-local.sh`:

```sh
sealdex bench run --mix firm --concurrency 256 --duration 5
sealdex bench run --mix peak --rate 3000 --duration 6 --seed 1
sealdex bench run --mix peak --rate 3000 --duration 6 --seed 2
sealdex add small.zip --keyword client:acme    # two one-line files, 228 bytes
sealdex bench run --mix peak --rate 3000 --duration 6 --seed 3
```

`d5e956bc` has no containers and stores the ZIP file as one document. `7ef561d4` listed both members, so by its code every later update takes the guarded path.

| | `d5e956bc` | `7ef561d4` |
|---|---|---|
| Import, documents a second | 75,357; 94,972; 93,181 | 86,057; 84,545; 84,672 |
| the merges that follow, s | 18.1; 17.5; 17.6 | 13.9; 6.1; 5.3 |
| documents per gateway CPU-second | 5,749; 7,132; 7,178 | 6,788; 6,451; 6,898 |
| `firm`, searches a second | 55,759; 53,675; 55,922 | 54,969; 54,869; 58,451 |
| searches per CPU-second | 8,271; 7,448; 7,577 | 7,636; 7,584; 8,131 |
| First `peak`, search p99, ms | 100.9; 3.6; 3.0 | 3.9; 3.2; 3.3 |
| update p99 | 156.7; 11.4; 11.0 | 12.0; 11.3; 11.5 |
| Second `peak`, search p99, ms | 3.2; 3.1; 2.9 | 3.7; 3.1; 3.4 |
| update p50 | 7.3; 7.3; 7.0 | 7.9; 7.4; 7.5 |
| update p99 | 11.1; 11.0; 10.7 | 11.8; 11.1; 11.3 |
| searches per CPU-second | 782; 782; 810 | 699; 763; 713 |
| `add` of the ZIP file, ms | 69; 83; 63 | **832; 815; 848** |
| `peak` after it, search p99, ms | 3.6; 3.4; 3.2 | 3.6; 3.6; 3.9 |
| update p50 | 7.7; 7.6; 7.2 | 7.8; 7.6; 8.0 |
| update p99 | 11.8; 11.4; 10.8 | 11.6; 11.8; 12.0 |
| searches per CPU-second | 715; 731; 775 | 713; 726; 693 |

Closed-loop searches are unchanged. By the medians the import lost 9%, inside the old range, and the merges after it end sooner. The second `peak` completes 9% fewer searches per CPU-second,
and its update p50 rose by 0.2 ms; neither range overlaps the old one. At 800 updates a second, the median update p50 and p99 rose by 0.3 and 0.5 ms after the ZIP file, and by 0.3 and 0.4 ms on the old commit, so no cost of the guarded path is visible.
A cluster's first ZIP file takes 0.8 s instead of 0.07 s.

No profile was taken, and the changes were not timed one by one. Not timed: a second ZIP file, updates at saturation, imports after a container, and text corpora.
