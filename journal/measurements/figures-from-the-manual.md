# Figures that the manual no longer has

The manual states the present and keeps its figures on one page, so these moved here unchanged.

## Fault campaigns

These ran on release builds, with all seeds in parallel on one shared machine of 32 cores. The first row is of commit `31efeb1`, and the others are of a model audit of the third release:

| Settings | Seeds | `--faults` | Faults injected | Key rotations | Operations checked | Violations |
|---|---|--:|--:|--:|--:|--:|
| Default, `--rate 300 --clients 8` | 71 to 74 | 128 | 557 | 45 | 1,080,825 | 0 |
| As above | 2071 to 2073 | 110 | 343 | 28 | 867,144 | 0 |
| `heavy --documents 100000` | 2081 | 80 | 87 | 4 | 196,624 | 0 |

## Backups in a store

Four gateways with 4 cores each backed up mails of 300 KB at 825 to 1,007 MB/s, and restored them at 407 to 548 MB/s. One file reached about half of that. Those were 3.6 GB in memory, on one AMD EPYC machine
(`python tests/known_bugs/measure_backups.py DIRECTORY 12000`). By calculation, eight such gateways back up 15 TB in 2.5 hours and restore it in 5, if the store and the disks keep up.

## Sizing

| Documents | Servers | Segments on each | Disk on each | Each gateway holds | Gateways |
|---|---|--:|--:|--:|---|
| 1,000,000 texts | 5 | 10 GB | 12 GB | 0.9 GB | 1 |
| 12,500,000 texts, measured | 40 of 4 cores, 16 GiB | 15 GB, calculated | 20 GB, calculated | 10 GB | 8 of 8 cores for 12,000 searches and 2,000 updates a second |
| 100,000,000 texts | 40 | 123 GB | 164 GB | 77 GB, or 23 GB among 8 and 14 GB among 16 | not measured |
| 50,000,000 of 60 labels | 40 of 4 cores, 16 GiB | 16 GB | 18 GB | 5 GB | 2 of 8 cores for 3,000 searches a second, and 8 for 40,000, in an earlier release |

## An upgrade from the second or third release

Searches failed for 146 s in one such upgrade of 50,000,000 documents with 8 gateways, and three cores reindex about 1,100 short texts a second. Both times grow with the
documents for each gateway, so add gateways before a large upgrade, and check their memory and disk.

## Word forms

In court opinions and contracts, an English word has 16 forms on average. Weighted by documents, they are 99.6% of its regular inflections, and 88% of the other words with its Snowball stem.
