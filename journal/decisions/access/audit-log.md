# The audit log: when a record is written, and how a loss shows

**The problem.** Every reply waited for its gateway's fsync after its work was done. One thread synced, so a record waited for the running fsync and then for its own:
a disk with 10 ms gave searches a median of 18 ms. A stalled disk left `/health` at 200 for 30 s. Nothing read the files of all gateways, and nothing showed that one was cut short.

## Where the record is durable

| Option | Wait | Cost | Loses |
|---|---|---|---|
| Local, after the search (before) | the search, then 1 to 2 fsyncs | an fsync for nearly every search at 3,000 a second | all records with the gateway's disk |
| **Local, beside the search, up to 4 fsyncs at once** | the longer of the search and 1 to 1.25 fsyncs | at most 1,000 fsyncs a second | the same, but the loss shows |
| Encrypted, on a majority of the servers | the longer of the search and the 21st fastest of 40 fsyncs | an fsync and a padded record on 21 servers for each batch | nothing |

**The third was not built; its figures are calculated.** With 40 servers and 8 gateways, a batch starts every 2 to 4 ms on each gateway, so each server would sync for 1,000 to 2,000 of them a second.
At the 77 µs that a profile gave for a write with its fsync, that is 3 to 6 cores, or 0.5 to 1 ms for each of 6,000 searches a second, which is all that the servers spend on a search today.
Records padded to 256 bytes are 133 GB a day, and 21 copies of them are as large as the whole index after two days, so they would need erasure coding, packing and expiry on the servers.
Every search would also depend on a majority's disks, which it does not today. Its gain, records that outlive a gateway, is what any log shipper gives.

Commits `2fa48561` and `0027d850`, alternated three times on an idle machine: `firm` on 100,000 documents, 5 servers, 4 s, without LTO. The slow disk is a preloaded `fdatasync` that sleeps 10 ms for files in `audit/`.

| | Before | After |
|---|---|---|
| 3,000 a second: p50, ms | 1.80, 1.62, 1.69 | 1.41, 1.45, 1.53 |
| p99 | 3.42, 2.88, 3.06 | 2.29, 2.56, 2.65 |
| searches for each CPU-second | 1,310, 1,378, 1,353 | 1,507, 1,477, 1,418 |
| Slow disk: p50 | 18.1, 17.5, 18.1 | 12.6, 12.5, 12.7 |
| p99 | 23.7, 22.9, 23.8 | 14.3, 14.3, 14.4 |
| Slow disk, closed loop of 256: searches a second | 11,824, 11,719, 11,825 | 18,306, 18,152, 18,194 |
| for each CPU-second | 9,908, 9,557, 8,944 | 7,252, 6,928, 6,562 |

The overlap, the spacing and the concurrent fsyncs were not measured apart. The last row is worse, probably because replies that left together used to arrive as one large batch.
A sleep overlaps perfectly with another. On a file system whose appends wait for one journal, concurrent fsyncs will gain less.

## The status

A record that is written before the search ends cannot know its status.

| Option | Why not |
|---|---|
| A second line for every search | Twice the bytes, and every reader of the released format breaks |
| A placeholder that is overwritten | A log shipper has sent the placeholder by then |
| A journal of its own, and the released line later without an fsync | Two writes, and a recovery that merges them |
| **200, and a second line only after a failure** | Chosen. It is written after validation and admission, so corrections are rare. An error overstates a disclosure, and never hides one |

Updates and gets still write afterwards: they are often refused, and a 200 for a refused deletion would mislead.

## The end of a chain

Sequence numbers show a gap, but not a missing end. A running gateway knows its end. For one that has restarted, the end must be elsewhere.

I first meant to use an ordinary setting. But every write of one invalidates each cached caller and conflicts with the updates that are fenced on all settings, and eight gateways would write one about every second.
So settings under `/audit/` are left out of that count. A state field of its own would have needed its own re-encryption in a key rotation.

A chain ends at midnight, so that each file can be checked, selected and deleted by itself. A hash of the lines costs almost nothing beside the count, and shows edits.
A MAC would add little: whoever can edit the file can read the master key.

A model tester then made the check pass wrongly in three ways (`journal/measurements/partitioned-gateways-test.md`):

| Case | Cause | Now |
|---|---|---|
| After kills, an emptied file showed 706 of 1,840 records as missing, and an edit of a short chain did not show | Nobody ever stored the end of a crashed process | The next process reads its recent files, and stores the ends of the intact chains |
| A forged line with a used sequence number was printed | A failed rollback can repeat lines, so the check skipped them | The output skips them too |
| A reader whose clock was ten years ahead returned no record | The retention selected the days | It only excuses absent files |

## Expiry

My first rule deleted everything before the admin's cutoff at once, and later days at one an hour, against clock jumps. A model tester set the retention through a gateway whose clock was ahead, and lost all its files.
Now a file also needs as many later files as the retention has days. A jump adds one file, so it costs one day. That rule replaced both earlier ones. "Later" is by [the order of the writes](../../bugs/fixed/access/late-clock-expires-audit-records.md), since a clock can also be behind.
