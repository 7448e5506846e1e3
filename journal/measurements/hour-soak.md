# An hour of the heavy campaign, with replaced files

```sh
TMPDIR=/dev/shm taskset -c 29-31 sealdex-faults heavy --seed 2 --duration 3600 --purge-deadline 40 --no-compaction --keep-key --matters 0 \
    --documents 2000 --small-files 1000 --max-small-file-bytes 600000 --max-content-bytes 600000 --uploaders 2 --rate 40
```

One run of the release build of `981d2855`, which has no rebalancing and no backup jobs. 5 founding servers and 3 gateways shared 3 cores with other work, at a load average of 100 to 190.

**It passed: 1,352 faults, 177,527 checked operations, no violation.** Those include 12,741 uploads, 24 full and 45 incremental backups. At the end 3 servers were destroyed, and an export and a restored backup had every byte.

Medians of about 50 samples each, with the maximum in parentheses. The live contents were about 287 MB.

| Minutes | Uploaded so far, MB | In packs, MB | Files of the largest server, MB | Objects | Snapshot at the end, MB | Writes of a byte |
|--:|--:|--:|--:|--:|--:|--:|
| 0 to 10 | 1,131 | 444 (532) | 269 (406) | 131 (785) | 1.5 | 3.33 |
| 10 to 20 | 1,625 | 424 (457) | 307 (775) | 165 (252) | 2.7 | 2.62 |
| 20 to 30 | 2,293 | 417 (444) | 339 (533) | 144 (237) | 4.2 | 2.54 |
| 30 to 40 | 3,030 | 411 (445) | 258 (403) | 152 (249) | 5.0 | 2.55 |
| 40 to 50 | 3,658 | 421 (453) | 258 (472) | 150 (246) | 5.7 | 2.74 |
| 50 to 60 | 4,367 | 421 (446) | 238 (431) | 164 (257) | 6.3 | 2.53 |

- Packs, disks, objects and writes are level from the tenth minute: packs take 1.46 times the live bytes, and a byte is written 2.6 times. The first row includes the packing of the initial files.
- The snapshot was still growing, by 0.6 MB in the last ten minutes. Its growing part is the last 262,144 requests, which is about 7 MB at most (calculated). The run did not show that plateau.
- The health check that had timed out twice with this seed did not. From a round's last event to a clean `verify`, the median was 16 s and the maximum 71 s of the allowed 120, in 47 rounds.
  The earlier runs had a higher rate of updates. So their cause is still not known, and a slow `verify` on a loaded machine remains the guess.

A run of 12 minutes with seed 7 on `5d0fda5c`, which rebalances, passed too: 296 faults and 49,949 operations.

## Sizing for 15 TB of incompressible files on 40 servers (calculated)

| | After the import | After years of uniform replacement |
|---|--:|--:|
| Packs, with 4% padding | 15.6 TB | 22.8 TB |
| On disks, at 2.86 bytes per byte | 45 TB | 65 TB |
| On each server | 1.1 TB | 1.6 TB, and 3.3 TB with the free space that the manual asks for |
| Written for each uploaded byte, before erasure coding | 1 | 2.6 |
