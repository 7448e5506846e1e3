# One memory budget

**Problem.** A gateway bounded only the bytes of request bodies, at 2 GiB whatever the machine. An 80 MB put of short
strings took 1.2 GiB, and eight imports took 8.5 GiB.

| Option | Verdict |
|---|---|
| One semaphore for everything | Requests wait for seals, so requests that hold it all would deadlock |
| Equal shares | A lone user, the usual case in a migration, would get a small fraction |
| Counting in the allocator | It finds out too late to refuse, and work moves between threads |
| **Half for background work; a user may hold three times what stays free of the rest** | Chosen. Successive greedy users get 75%, 19% and 5% |

**Calibration.** Each request went to a fresh gateway. The figures are the growth of its peak resident memory in MiB, one
run each. They include the allocator's slack and the buffers of objects in transfer, which are bounded for the whole gateway.

| Body | Size | 0.1.0 | Now | Charged |
|---|--:|--:|--:|--:|
| 20 million one-letter keywords | 76 | 1,323 | 1,128 | 1,830 |
| Text of 50,000 distinct words | 74 | 434 | 502 | 593 |
| Text of one-letter words | 76 | 462 | 546 | 610 |
| Han characters | 74 | 619 | 666 | 595 |
| A batch of 10,000 texts | 38 | 374 | 502 | 311 |
| A batch of 10,000 times 900 keywords | 73 | 497 | 416 | 1,139 |
| Text of 990,000 distinct words | 5 | 165 | 225 | 45 |

The charge is 8 bytes for each byte and 64 for each string. It is an estimate: it falls short by up to 190 MiB where
nearly every word of a document is distinct. The default budget leaves 40% of the memory for that. The put of short
strings is hardly cheaper than before, but is now refused where it does not fit. `journal/decisions/updates/imports.md` has the eight imports.

**Wrong guess.** A backup capped its scan at half of a user's share, and then at a quarter. Both failed beside a user
with unread replies: a quarter is all that remains, and the manifest needs some. The cap is an eighth.
