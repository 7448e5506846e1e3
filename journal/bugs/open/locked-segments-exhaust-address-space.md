# A server under an address space limit refuses segments too early

Found by a model tester. It is a regression since `d5e956bc`.

**How it shows.** Three servers and a gateway run under `ulimit -v` of 4 GiB, and store twelve CSV files of 890,000 distinct words. Each file gets a segment of 169 MiB.
With seven segments stored, every server refuses the next with "Cannot allocate memory". Each seal then fails, and the files stay in the tail. That happened in 3 of 3 runs, and nothing was lost.
The servers of `d5e956bc` stored 13 such segments under the same limit.

**Cause.** `LockedRange` in `sealdex-server/src/storage/locked_memory.rs` maps each locked tier a second time, here 122 MiB of a segment. The budget of the locks ignores `RLIMIT_AS`.

**Workaround.** With `memory_budget_bytes` of 200 MiB in each `server.json`, all files were sealed and merged (one run).

**Left to try.** Bound the locks by the free address space, or release them when a segment cannot be mapped.

**Test.** None in the project.
