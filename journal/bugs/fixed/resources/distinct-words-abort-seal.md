# Tables of identifiers abort the gateway at every start

Found by a model tester.

**How it showed.** Ten CSV files of 8 MB, each with 890,000 distinct identifiers, were acknowledged. Under `ulimit -v` of 4 GiB
the seal aborted the gateway, and did so after each restart, because the tail still had them.

**Cause.** A build was estimated at 56 bytes a pair, but each distinct word has seven or more text lists and takes about 500. And
nothing but the estimate's semaphore looked at the memory: a run was built whole, however heavy.

**Fix.**

- `indexer/vocabulary.rs` estimates the distinct words and adjacent pairs of a new run from a sample of 1 in 64, with a random
  seed. The run weighs 8 for each word and 2 for each pair, if that exceeds both its former weight and that of a small build.
- A seal, merge or import splits a shard until each run fits the background share of the budget, or 448 MB if that is more.
- The merge policy moves deep runs up only while their union fits, or it would merge and split them without end.

**Options not taken.** Sealing a prefix of the tail needs a new command, changes which conditional updates are refused, and only
moves the abort to the next merge. A leaf depth that follows the budget lets gateways with different budgets undo each other's merges.

**Cost.** Each build reads its token streams once more (not measured). A gateway with a budget under about 10 GB builds more and
smaller segments at full size, and each costs a search its tokens. Middle-sized runs of text weigh more, so they merge earlier.

**Address space.** After that fix the script still aborted the gateway once. `ulimit -v` counts mapped bytes, and mimalloc never unmaps its arenas,
which large vectors fragment. These are the peaks in MiB of one run each, under a limit of 4,096:

| mimalloc | Mapped | Resident |
|---|--:|--:|
| Defaults: arenas of 1 GiB | 3,874 | 1,746 |
| Arenas of 64 MiB, a wrong guess | aborted at each of three starts | 1,546 |
| No arenas | 2,315 | 1,245 |
| **Objects above 4 MiB outside the arenas** | 2,881 | 1,400 |

Without arenas, each page of small objects would be a mapping, so the last row was chosen. It applies only under `ulimit -v` or `ulimit -d`.
Twice the resident size is still mapped, so the default budget now starts from half of such a limit. That halves the largest request of those gateways. With both changes the script sealed and merged all acknowledged files without a restart, at 2,223 MiB mapped.

**What remains.** One document is never split. `journal/bugs/open/memory-budget-is-not-enforced.md` removes the floor of 448 MB.

**Tests.** `distinct_words_are_built_in_runs_that_fit_the_memory` and `runs_move_up_only_while_their_merge_fits_the_memory` in `sealdex-client`, and
`large_allocation_is_unmapped_when_it_is_freed` in `sealdex-process`.
Under limits on memory and CPU time: `test_tables_of_distinct_words_are_sealed_within_the_memory_budget` in `tests/known_bugs/test_limits.py`.
