# Rates of backups and restores

```sh
SEALDEX_BIN=target/release/sealdex python tests/known_bugs/measure_backups.py /dev/shm/rates 12000 4
```

Commit `8ab2a6ea` on an idle machine with 32 AMD EPYC cores: 4 gateways with 4 cores each, and 5 servers, MinIO and the command on the other 16. All data was in memory and went over loopback.
The 12,000 mails had 3.62 GB, each with 2,000 words and a random attachment. Each restore went into a new cluster, and its count and 20 contents were checked. Three runs, each with the three destinations in turn:

| | MB/s | Gateway CPU, s per GB | Hours for 15 TB at that rate |
|---|---|---|---|
| Backup, one file | 461, 448, 441 | 7.5 to 7.9 | 9.0 to 9.4 |
| Backup, directory | 1,007, 991, 936 | 10.0 to 10.5 | 4.1 to 4.5 |
| Backup, S3 | 849, 876, 825 | 11.8 to 12.1 | 4.8 to 5.1 |
| Restore, one file | 210, 253, 237 | 14.2 to 15.9 | 16 to 20 |
| Restore, directory | 407, 548, 496 | 24.0 to 29.5 | 7.6 to 10.2 |
| Restore, S3 | 455, 519, 482 | 24.0 to 26.4 | 8.0 to 9.2 |

After a label change of all 12,000 documents, an incremental backup wrote 677 KiB in 4.2 s (one run). A limit of 190 s ended each run before its `verify`.

**15 TB (calculated).** These 16 gateway cores just miss 4 hours for a backup and 8 for a restore. Eight such gateways would take 2.1 to 2.5 hours and 3.8 to 5.1, if the rate doubles, which was not measured.
The targets need a store that takes 1.04 GB/s, and for the restore 1.5 Gbit/s from each of 8 gateways to the servers, whose disks then write 37 MB/s each. No real disk, network or remote bucket was measured.

**Where the extra CPU goes (from the code, not profiled).** With so little data, a run is cut into several parts, each of which decodes all its records; at 15 TB a run of 15 GB is one part. Each small part of a restore
builds its own run, which is then merged.

**`verify` and rebalancing** were measured once, with 3,000 mails and 2 gateways on a machine with a load average over 100, so only their CPU times mean anything:

| Per GB of files | Gateways, s | Servers, s |
|---|--:|--:|
| `verify` as a request | 2.1 | 4.0 |
| `verify` as a job | 4.5 | 5.5 |
| Rebuilding one of 5 disks, with 15 s of idle delay and its segments | 6.4 | 6.1 |
