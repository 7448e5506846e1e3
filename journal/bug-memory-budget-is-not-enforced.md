# The memory budget is an estimate, and work could exceed it many times

Found by a model tester. **One part is still open:** see "What remains". Walls and prefixes have their own files, `bug-ranges-of-walls-exhaust-memory.md` and `bug-prefix-exceeds-memory-budget.md`.

**How it showed.** With a budget of 128 MiB, the put and the index build of one text of 458,752 distinct words peaked at 490 MiB.

| Cause | Fix |
|---|---|
| A run could always take 448 MB to build, and builds of up to 112 MB reserved nothing | Both bounds follow the budget |
| One document is the smallest unit of a build | A new one whose distinct words and pairs exceed the share of builds gets 413. The count is exact, so a retry gets the same reply, and prose of any length passes |
| Runs that were split for memory stayed without segments, so their words filled every gateway | They get segments, even below `min_segment_pairs` |
| A rebuild kept its run whole | A run that is too heavy is merged into several |
| A merge held all its records, and an import those of a whole leaf | A merge above two builds reads its inputs once for each shard. An import's parts have that size |
| The tail could have 96 MiB under any budget | A gateway takes it for full at an eighth of its budget, and then grants only the [reserve](bug-one-writer-fills-the-tail.md) |
| Each of 32,768 connections could buffer a head of 408 KiB | The buffers together fit a quarter of the budget |
| mimalloc keeps freed memory for a second, in huge pages | Below 2 GiB it returns memory at once, and the process has no huge pages |

Peak resident memory in MiB with a budget of 128 MiB, one run each of a debug build, of which the program's file is 35:

| Work | Before | Without the allocator's change | Now |
|---|--:|--:|--:|
| A put of 458,752 distinct words | 519 | 156, refused | 95, refused |
| `"acme* page"` over 1,000,000 numbers | 615 | 193 | 118 |
| The merge of a larger gateway's segment of 1,000,000 numbers | 688 | 473 | 220 |
| An import of those, and a compaction | 619 | 491 | 242 |
| Twenty puts of 60,000 distinct words, and a compaction | 780 | not measured | 256 |

With 512 MiB the merge and the import peak at 290 and 201. I had expected the estimates alone to suffice, but the allocator's slack was half of the peak.

**Cost.** A budget below 1.5 GiB refuses some documents that it took before. Under a budget of 128 MiB builds run one at a time: sealing and compacting 20 tables of 60,000 words took 115 s instead of 28 s on a busy machine.
Servers search those smaller segments, and see what they see of any. A merge in passes reads its inputs several times. A budget below 8 GiB allows fewer connections, and one below 51 GiB a shorter head, of at least 64 KiB. Below 2 GiB allocations cost more page faults, which I did not measure.

**What remains.** A document that is stored already is built whole, by whichever gateway seals or merges it. It can come from a restore, a reindexing, an earlier release or a gateway with a larger budget.
Charges also stay estimates: at the least budget the peak is up to twice the budget. A backup holds the records of the largest run, each gateway holds what others have put into the tail, and a parser, which is another process, may take 4 GiB.

- Refusing such a document in a restore would make a backup unrestorable, and refusing its seal would stop all updates.
- A run without a segment would move its words into the memory of every gateway for good.
- An allocator that puts large blocks into files would write plaintext to the disk at any time, and does not help under `ulimit -v`.
- A builder that spills its vocabulary and streams its file would end it. That is not built.

**Tests.** `tests/heavy_documents.rs`, `small_memory_budget_bounds_the_tail` and `parts_fit_a_small_memory` in `sealdex-client`, `buffers_of_all_connections_fit_a_quarter_of_the_memory_budget` in `sealdex-gateway`,
and `test_document_of_distinct_words_stays_near_the_memory_budget` in `tests/known_bugs/test_limits.py`. The next test there shows what remains, and is marked as expected to fail.
