# The pipeline of a large import

**Problem.** An import kept about 5 cores busy, on 12 cores and on 32. It received, spooled and read its spool on one thread at a time, carried every content through the spool,
built at most three parts and 128 million of weight at once, and held that memory during the upload. Servers confined their transfers to a part of the cores even without a search.

## Changes

| Change | Why |
|---|---|
| Parser threads compress each content, which goes to a pack at once | The spool loses over half of its bytes, and the upload overlaps the input. The state lists the packs after each GiB, so that servers repair them |
| A spill is written while the next one fills; a part reads eight spills at once | These steps were serial |
| As many parts as the memory budget holds, up to eight. A build returns its memory before the upload | The limits were constants |
| A segment goes to a sink that hashes it on another thread, and keeps a sixteenth of the background memory | A segment of 6 GB was one allocation, which its trailer could copy |
| A chunk ends when one bucket reaches twice the largest build | A part cannot be smaller than a bucket, so nothing bounded its memory |
| A server confines its transfers only while it answers reads, or another process of `sealdex local` does | See below |

A server that no search uses [must not disturb its neighbors](../resources/background-cores.md). `/proc/stat` cannot tell searches from the client of an import, and a hint from each gateway
needs a new message. So a process with frequent reads holds a shared lock on a file of the local cluster. Processes that share a machine in another way see only their own reads.

**A cost.** If two of five disks are replaced before the state lists a pack, it is no longer durable, and the import fails with 503. The spool used to hold the contents until the build.
That is [fixed](../../bugs/fixed/updates/disk-replacements-fail-import.md), and parts now [overlap](import-overlap.md) with 32 GiB too.

**Rejected.** Building while receiving: a shard is complete only when the input ends, so each early build is a run that a merge writes again. Compressing the spool: it would
halve the disk, but compress each record twice. Streaming a segment to the servers without a file: a substitute for a failed replica needs the earlier chunks.

## 100 million texts on 8 gateways (calculated)

Each gateway receives 12.5 million texts, or 70 GiB, which is one request of `sealdex import`, and spools about 56 GiB of records. It builds 32 leaves of 390,000 texts.

| Step | On a gateway's link of 100 MB/s | CPU on 8 cores |
|---|--:|--:|
| Receiving, with contents of 2.8 KB coded 2.9 times | 17 min | 7 min |
| The same for the client's one link, at 2.3 times compression | 43 min | |
| Building, and uploading 13 KB of index and 2.3 KB of records coded 2.9 times | 41 min | 10 min |

That is about 95 minutes without any overlap. With 32 GiB there is none between parts, because one such build fills the background memory.

**Write amplification** is 1 for contents, records and segments; the records also pass the local disk once. With less than 112 GiB free, the input takes several chunks. Contents still
have 1, but merges write records and segments a second time, or a third if the leaves deepen meanwhile.

The client reads its file once for each gateway. If those drift apart by more than its page cache, that is eight reads of 600 GB; a pipe is read once.

## Measurements

CPU-seconds of the gateway to receive 30,000 `archive` texts, with an invalid last line so that nothing is built. No LTO, a loaded machine, alternating:

| | CPU-seconds | µs a text |
|---|---|--:|
| Before | 12.6; 15.5; 14.3 | 477 |
| [The faster analyzer](../queries/analyzer-speed.md) | 5.2; 4.5; 4.9 | 163 |
| and contents compressed and stored, which moves that work here from the build | 7.7; 7.9; 7.6 | 257 |

A profile of the second row has 125 µs in user space: 3 for JSON, 10 for the two hashes, 16 for copies and allocation, and 95 for the analyzer and the record. So the budget of 90 µs is not
met on that machine. Two tests of each word for a colon, and packing the words, take about 12 of those.

One commit with and without the analyzer, the pipeline, the servers' cores and [the changes for updates](../storage/merges-under-updates.md), alternating on an idle machine of 32 cores, with LTO.
Their gains in wall time were not measured one by one.

| | Without | With |
|---|---|---|
| 100,000 texts, 5 servers, 2 gateways: import and merges, s | 26.7; 22.7; 22.8 | 22.4; 19.6; 19.7 |
| Gateway CPU, µs a text | 1,921; 1,598; 1,610 | 1,604; 1,574; 1,329 |
| 1,000,000 documents of labels, 5 servers, 12 cores: documents a second | over 35 s; 29,187; 30,762 | 34,482; 30,169; 34,560 |
| Busy cores | 3.6; 4.0 | 4.5; 4.1; 4.6 |

`bench load` does not divide its input by hash, so merges built each text of the first row again. **The aim of using every core is missed.** I expected the serial steps and the fixed limits to explain the idle
cores of a label import, but it gained about 15%, and is slower than the 45,000 a second that an earlier format reached on another machine. The cause is not known. A timeline of the threads and of the disk is the next step.

A later profile of 100,000 texts, on a loaded machine at 1,522 and 1,985 texts per gateway CPU-second, was flat: the kernel 26%, `memmove` 7%, zstd about 9%, and no function of the analyzer or the builder above 5%. Nothing was changed.
