# Replacing files under faults for an hour

```sh
SEALDEX_BIN=target/release/sealdex python tests/known_bugs/soak_contents.py DIRECTORY 3600
```

One run of `7af9f76f`, on 5 servers and 2 gateways as processes at a load average of 100 to 300, with their data in memory. 1,500 incompressible files of 300 KB (492 MB with padding) were replaced uniformly, about 10 a second,
each with a label change and a checked read of another file. The purge deadline was 40 s. There were 257 kills and pauses of up to 12 s, 8 replaced disks, 13 slow backups as files, and 20 backup jobs in chains of three.
No backup was restored. Finally `compact` ran, 2 of the 5 disks were erased, and every file was compared.

**No file was lost**, in 37,307 reads, and no backup failed. No get had an error reply. 241 updates got the 503 of a gateway that was paused, and were sent again.

| Time, s | Puts | Objects | Packs, MB | Dead, MB | All disks, MB | Uploaded, MB | Written, MB | State, MB |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 1,500 | 1,228 | 492 | 0 | 1,243 | 492 | 492 | 0.5 |
| 720 | 8,713 | 145 | 736 | 213 | 1,900 | 2,855 | 7,486 | 1.8 |
| 1,448 | 16,217 | 185 | 722 | 200 | 1,626 | 5,307 | 14,327 | 3.6 |
| 2,170 | 23,580 | 148 | 703 | 198 | 1,822 | 7,727 | 21,173 | 4.5 |
| 2,896 | 30,270 | 117 | 701 | 186 | 1,863 | 9,919 | 27,335 | 5.3 |
| 3,558 | 36,581 | 166 | 731 | 226 | 1,975 | 11,988 | 33,094 | 5.9 |
| after `compact` | 37,307 | 83 | 492 | 0 | 1,274 | 12,225 | 34,250 | 6.0 |

| From 600 s on | Result |
|---|---|
| Writes of a content | 2.79 in the first half, and 2.81 in the second. Rebalancing and repair are not counted |
| Packs | 1.33 to 1.65 times the live bytes, and 1.47 on average |
| All disks | 1,476 to 2,318 MB, and on average 4.0 times the live bytes |
| Objects | 84 to 265 |
| State | **Still growing,** because it has the last 262,144 requests, and the run had fewer |

A second run of 35 minutes, on a later commit, set `indexer.deduplication_window` to 16,384. Its state stayed at 2.6 MB from 1,574 s to the end, presumably once it had its 65,536 digests.
It lost nothing in 22,245 reads, with 142 faults, 5 replaced disks and 19 backups.

An earlier run of 35 minutes, before rebalancing, the page file and backup jobs, had 2.83 writes and packs of 1.4 to 1.7 times the live bytes.

**Sizing for 15 TB of incompressible files (calculated).** Padding makes that 15.6 TB. An import writes it once, into 465,000 packs, which take 45 TB on 40 servers.
After years of uniform replacement, packs hold 23 TB in about 1.7 million objects, and take 66 TB, or 1.6 TB on each server. [That state](large-state.md) has about 130 MB, and needs 2 GB of a server's memory.
At 400 puts and 400 deletes a second, gateways write 350 MB/s before erasure coding.
