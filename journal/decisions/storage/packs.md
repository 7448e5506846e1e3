# Contents live in packs, each under its own key

**Problem.** Contents were stored in the objects of their run. A stress test found that deleting 1% of the files copied 60 to 83% of all contents,
and that merges copied each about six times. At 15 TB and the target's rate of deletes, that is 100 TB of writes a day. Opening a scan also repeated its OCR.

**Decision.** A content has a random key and a permanent address, both only in its record. The purge rewrites records, which destroys the key.
Space is freed separately, by a mark and a rewrite of sparse packs. `docs/internals/storage.md` has the design and the safety argument, and `docs/reference/security.md` what it costs in leakage.

## When a pack is rewritten

The first proposal was to rewrite a pack that is a third dead. That misses the aim of three writes, because a put is already written twice: as a small upload, and by packing.
The policy's own test simulates 20,000 files of 300 KB, with 3% replaced uniformly between two collections:

| Dead share | Writes of a content | Stored / live bytes | Packs |
|--:|--:|--:|--:|
| 33% | 3.97 | 1.20 | 602 |
| 50% | 3.10 | 1.38 | 625 |
| **55%** | **2.89** | **1.44** | 666 |
| 60% | 2.73 | 1.51 | 701 |
| 67% | 2.59 | 1.65 | 694 |

By calculation 50% gives exactly 3. It gives more because a pack that has halved three times is small, and is packed again.
Uniform deletes are the worst case: a matter that is deleted as a whole empties its packs, which are dropped unread.
A pack then averages 13 MB, not 32. `journal/measurements/content-soak.md` has a run on real processes.

## Other choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a command adds packs | A field of the proposal | A command of its own costs each put another log round trip |
| Addresses | Session, writer and offset | Session and offset need an allocator that concurrent writers share |
| Where a frame's tag goes | Inside the padded length | After it, the interval of a pack would show the number of its contents, modulo 16 |
| Frames | 4 MiB less 1 KiB, independent | Exactly 4 MiB would be padded to 4.5 if incompressible. One zstd stream cannot be read ahead concurrently. Small frames would allow reading only around a match, which shows servers where it is |
| Compression | zstd level 1 | Level 3 saves 1% of a 6 KB text (`record-compression.md`) |
| The mark | Exact ranges, in windows of bounded memory | Live bytes for each pack need no windows, but a relabeled record counts twice and can hide a dead one from `compact` |
| Merges during a mark | Continue with the later catalog | A scan session would pin the runs, but would block other collections |
| What the mark takes from the tail | Every record | Only the latest versions lose the source of a conditional update that copies a record without writing it |
| Who collects | The gateway that writes the time into a setting | An exclusive task would limit the copying to one gateway |
| A relabeled released content | A merge after the seal, and relocation for a document that keeps changing | Copying it in the update can outlast every seal interval, so that a change by query never commits |

Relocation therefore stays until released data is no longer supported, but it lost its table of purge times, and ends by itself in a migrated cluster.

## Costs

- Padding follows compression, and applies to incompressible files too: 300,000 bytes take 327,680. The mean is about 4%.
- A read from a pack with gaps needs a second round trip for the directory, unless that is cached.
- The first version of the tests used periodic bytes for large files, which zstd reduces to nothing. They now use random ones.
