# Replacing files under faults for 35 minutes

```sh
SEALDEX_BIN=target/release/sealdex python tests/known_bugs/soak_contents.py DIRECTORY 2100
```

One run, on 5 servers and 2 gateways as processes on a loaded machine, with their data in memory. 1,500 incompressible files of 300 KB (492 MB with padding) were replaced uniformly, about 9 a second,
each with a label change and a checked read of another file. The purge deadline was 40 s. There were 140 kills and pauses of up to 12 s, and 7 slow backups, which were read to their end but not restored.
Finally `compact` ran, 2 of the 5 disks were erased, and every file was compared.

**No file was lost**, in 20,496 reads, and no backup failed.

| Time, s | Puts | Objects | Packs, MB | Dead, MB | All disks, MB | Uploaded, MB | Written, MB |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 1,500 | 1,385 | 492 | 0 | 1,238 | 492 | 492 |
| 420 | 5,536 | 221 | 685 | 182 | 1,719 | 1,814 | 4,545 |
| 842 | 9,314 | 249 | 811 | 274 | 1,998 | 3,052 | 7,865 |
| 1,267 | 13,100 | 194 | 719 | 207 | 1,890 | 4,293 | 11,350 |
| 1,687 | 16,905 | 287 | 841 | 321 | 2,173 | 5,539 | 14,713 |
| 2,049 | 19,976 | 145 | 691 | 172 | 1,787 | 6,546 | 17,747 |
| after `compact` | 20,496 | 115 | 492 | 0 | 1,293 | 6,716 | 18,645 |

From 842 s on, a content was written 2.83 times, packs took 1.4 to 1.7 times the live bytes, and the state had 95 to 296 objects. The peaks are during backups.

**Sizing for 15 TB of incompressible files (calculated).** Padding makes that 15.6 TB. An import writes it once, into 465,000 packs, which take 45 TB on 40 servers.
After years of uniform replacement, packs hold 22.5 TB in about 1.7 million objects, and take 65 TB. At 400 puts and 400 deletes a second, gateways write 360 MB/s before erasure coding.
