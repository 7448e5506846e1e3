# An overlapping synchronization undoes a later one

Found by a model tester.

**How it showed.** After two overlapping runs, a file that returned was skipped as deleted forever. Runs for two parts of a
drive reset each other's counter, so one verified the same thirtieth every night. With over 1,000 given directories no counter
advanced.

**Cause.** `Record` and `put_drive` overwrote unconditionally, and each counted directory evicted another.

**Fix.** `Record` ignores a retired entry, and `put_drive` keeps the maximum of each counter. A directory that has no counter in
a full list follows the drive's counter modulo 29, which every constant increment traverses.

**Test.** `crates/sealdex/tests/cli/sync_overlaps.rs`. The full list has no test.
