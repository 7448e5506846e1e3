# A server under an address space limit refuses segments too early

Found by a model tester. It is a regression since `d5e956bc`.

**How it shows.** Three servers and a gateway run under `ulimit -v` of 4 GiB, and store twelve CSV files of 890,000 distinct words. Each file gets a segment of 169 MiB.
With seven segments stored, every server refuses the next with "Cannot allocate memory". Each seal then fails, and the files stay in the tail. That happened in 3 of 3 runs, and nothing was lost.
The servers of `d5e956bc` stored 13 such segments under the same limit.

**Cause.** `LockedRange` in `sealdex-server/src/storage/locked_memory.rs` maps each locked tier a second time, here 122 MiB of a segment. The budget of the locks ignored `RLIMIT_AS`.

**Fix.** Locks take at most a sixteenth of that limit. The same run then sealed and merged all files.

**Test.** `locks_take_a_small_part_of_a_limited_address_space`, which checks only the budget.
