# Small fragments are pages of one file

**Problem.** On 40 servers and 8 gateways, 2,000 text updates a second made the servers write [650 to 800 MB/s](../../measurements/where-the-time-goes-format-9.md), mostly in the kernel.
Each gateway wrote up to 100 objects a second, and each object was a file on every server: a creation, two fsyncs, and half a minute later an unlink and a discard.

**Decision.** The fragments of up to 64 KB of an upload session are 4 KiB pages of `files/uploads.pages`. One task writes all that wait, with one fdatasync, which changes no metadata
once the file has its size. A deletion overwrites the pages with zeros, and they are reused. A read that finds its pages in memory runs on the network thread (`RWF_NOWAIT`).

By itself it [took the servers' kernel time](../../measurements/update-cost.md) from 13.7 to 5.9 ms an update, and their disk requests from 51 to 30.

| Option | Assessment. Only the last was built |
|---|---|
| Contents in the Raft log | 40 copies instead of 2.9, all through the leader's link, and in every server's memory |
| An append-only log of fragments | Packs outlive records, so chunks need compaction. A purge must erase a fragment at once, which needs an overwrite or a rewrite anyway |
| That log in front of files, to which survivors move | Two places for one fragment across a crash, and the same problem with purges |
| Holes instead of zeros | A change of metadata and a discard for each fragment, which is the cost to avoid |
| One header for adjacent pages | Needs contiguous allocation. After a torn write, bytes that a lying server chose could pass for a header |
| **Pages that describe themselves** | 44 bytes a page. No index on disk, no compaction, and damage stays in its page |

**Why only uploads.** A seal or packing soon replaces their objects, so the file stays small. Its limit of 256 MiB bounds the scan at a start, and further fragments get files.
A small pack that lies alone between two large ones is never rewritten, and keeps its pages: 4,000 to 65,000 of those would fill the file, and bring back the old cost.

**Crashes.** An invalid page that is not zero may be the rest of an interrupted deletion. At a start it becomes a fragment that no catalog lists, so the next garbage collection or purge erases it.
`page_tests.rs` opens random subsets of the sectors of each write and deletion, and fails a write and a deletion whose fsync fails. They found four planted defects, but cannot detect a missing fsync of the directory.
