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

`compact` now rewrites every run, so that servers [cannot see which one had a deletion](bug-purge-reveals-deleted-document.md). Adding text takes twice as long;
a model tester measured 1.37 CPU seconds instead of 0.08 for the extraction of 26.8 MB of contracts, once. The other ranges overlap.

## Padded segments and the fsync of the audit log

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
