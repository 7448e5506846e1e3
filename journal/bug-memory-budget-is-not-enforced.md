# The memory budget is an estimate, and requests can exceed it

Found by a model tester. **This is still open.**

**How it shows.** A wall of 512 ranges such as `m:1..4096` has 8 KB and takes 1 GiB, so a few abort the gateway. Other charges
fall short by up to 190 MiB, a hostile file can take 4 GiB in a parser, the largest segment sets the memory of a merge, and the
index build of one document or one rebuilt run is never split.

**Cause.** `access/rule.rs` counts a range as one keyword, and each gateway expands it. Charges are estimates, and nothing
limits the allocations themselves.

**Fix to try.** Count the expanded terms of walls, keys and holds, and calibrate the other charges.

**Test.** `test_wall_of_ranges_stays_near_the_memory_budget` in `tests/known_bugs/test_limits.py`, marked as expected to fail.
