# The memory budget is an estimate, and work could exceed it many times

Found by a model tester. **One part is still open:** see "What remains". Walls and prefixes have their own files, `journal/bugs/fixed/access/ranges-of-walls-exhaust-memory.md` and `journal/bugs/fixed/queries/prefix-exceeds-memory-budget.md`.

**How it showed.** With a budget of 128 MiB, the put and the index build of one text of 458,752 distinct words peaked at 490 MiB.

| Cause | Fix |
|---|---|
| A run could always take 448 MB to build, and builds of up to 112 MB reserved nothing | Both bounds follow the budget |
| One document is the smallest unit of a build | A new one whose distinct words and pairs exceed the share of builds gets 413. The count is exact, so a retry gets the same reply |
| Runs that were split for memory stayed without segments, so their words filled every gateway | They get segments, even below `min_segment_pairs` |
| A rebuild kept its run whole | A run that is too heavy is merged into several |
| A merge held all its records, and an import those of a whole leaf | A merge above two builds reads its inputs once for each shard. An import's parts have that size |
| The tail could have 96 MiB under any budget | A gateway takes it for full at an eighth of its budget, and then grants only the [reserve](../fixed/resources/one-writer-fills-the-tail.md) |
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

**The build of one stored document.** The text's distinct words had about 500 bytes each. These are the peaks of each phase in MiB of resident memory, for `build_segment` alone with glibc's allocator, one run each:

| Phase | 458,752 words of 5 characters: before | now | 890,000 of 8 characters: before | now |
|---|--:|--:|--:|--:|
| The input | 29 | 29 | 57 | 57 |
| The trie of prefixes | 133 | 120 | 427 | 353 |
| The text lists | 155 | 106 | 450 | 308 |
| The dictionary | 160 | 92 | 472 | 259 |
| The ranks of keywords | 144 | 131 | 368 | 327 |
| The file, of 69 and 176 MiB | 147 | 149 | 407 | 396 |

- A word that occurs once has five to nine lists, and each had a descriptor of 32 bytes, which was copied for one sort. A list that fits its dictionary entry now takes 4 bytes more than that entry. The lists are sorted in 64 groups, and each group is freed when its entries are written.
- The trie's postings are allocated after its hash table is freed, and whole words are not in that table. The ranking frees its inputs earlier.
- That alone moved the gateway's peak for the first text only from 212 to 209 MiB. My first guess was a copy of the file when its trailer is added. A timeline showed 66 MiB within 40 ms instead: mimalloc writes a zeroed block of an arena at once,
  so the whole file was resident beside the dictionary and the index. Below a budget of 2 GiB, an allocation above 4 MiB now gets its own mapping. That costs a system call for each, which I did not measure.

With a budget of 128 MiB, the gateway's peak for the two texts fell from 212 and 500 MiB to 174 and 343, of which it has 65 to 100 before the build. Its CPU time did not rise.
The files are the same: 378 segments, those of the tests in `sealdex-scheme/tests/segment` and that of the second text, had equal hashes before and after. The hashes covered the resident index before its salted encryption, and not the summary.

**What remains.** A document that is stored already is built whole, by whichever gateway seals or merges it. It can come from a restore, a reindexing, an earlier release or a gateway with a larger budget.
Charges also stay estimates: at the least budget the peak is up to twice the budget. A backup holds the records of the largest run, and is charged at most an eighth of its user's share for them. Each gateway holds what others have put into the tail, and a parser, which is another process, may take 4 GiB.
The [records that requests read](../../decisions/resources/record-memory.md) are charged now, but for those of one request at a time.

- Refusing such a document in a restore would make a backup unrestorable, and refusing its seal would stop all updates.
- A run without a segment would move its words into the memory of every gateway for good.
- An allocator that puts large blocks into files would write plaintext to the disk at any time, and does not help under `ulimit -v`.
- The largest part is now the file itself, with 160 to 210 bytes for each word, so that of 900,000 words exceeds the least budget alone. Ending that needs a file that is written to the disk and uploaded from there,
  and a dictionary, a trie and ranks that spill. The heap and the hash table are written at random offsets. That is not built.

**Tests.** `tests/heavy_documents.rs`, `small_memory_budget_bounds_the_tail` and `parts_fit_a_small_memory` in `sealdex-client`, `buffers_of_all_connections_fit_a_quarter_of_the_memory_budget` in `sealdex-gateway`,
and `test_document_of_distinct_words_stays_near_the_memory_budget` in `tests/known_bugs/test_limits.py`. The next test there shows what remains, and is marked as expected to fail. Its text grew from 458,752 to 900,000 words, because the smaller one now stays below its 192 MiB.
`tests/build_memory.rs` in `sealdex-scheme` counts the bytes that a build allocates beside its file (495 for each word before, 228 now), and `tests/small_memory_budget.rs` in `sealdex-process` shows the allocator's change.

**A regression with segment format 9, now fixed.** The gateway's peak for the text of 458,752 words was 171 MiB with `d5e956bc`, and 228 to 236 MiB with the new text lists. Taking the builder's live heap from 166 to 103 MiB
lowered it only to 207 to 221. The resident size at each step of the build showed the rest:

| Cause | MiB | Fix |
|---|--:|---|
| The allocator kept the dictionary's chunks of 64 KiB after they were freed, even into the next build | 40 | They and the placed entries are mappings |
| Each of 32 threads had its own buffers and pages, and placed a group at the same time | 20 to 40 | A build has one thread for each 16 MiB of the background share |
| The heap was generated 16 MiB at a time, and 32 MiB of the file could wait for the disk | up to 45 | These follow the threads and the budget |

The peak is now 150 to 152 MiB (three runs of a debug build). The three fixes were not measured one by one.

**One very long text.** A model tester measured 30 to 67 bytes a token for the merge of 6.3 million tokens, where admission counted about 11. That figure holds for a large run, in which most pairs of adjacent words repeat
and the tokens are inverted in 16 passes. Admission now charges 56 bytes for each pair that the text can have: one for two bytes of its token stream, and at most the square of its words. A pass has at least 2 million postings instead of 8 million,
which took the peak for 6.3 million tokens of 60 words from 151 to 102 MiB.
