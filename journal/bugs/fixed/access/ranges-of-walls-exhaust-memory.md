# Walls of ranges abort the gateway

Found by a model tester.

**How it showed.** A wall of 512 ranges such as `m:1..4096` has 8 KB and took 1 GiB, so a few aborted the gateway. API keys and holds could do the same.

**Cause.** The limits counted a range as one keyword, and each gateway expands it.

**Fix.** The ranges of one wall or key may have 100,000 values, and those of all together 500,000, which is about 250 MB. They are counted one keyword at a time, before the wall is
expanded. All holds together may have 200,000 terms. Each excess gets 413. Stored and restored entries are not checked, and a
wall that does not grow can be edited while the total is exceeded.

**Cost.** Each gateway parses a keyword with a range once more, to count it.

**Tests.** `range_values_of_walls_and_keys_are_limited` and `range_values_of_holds_are_limited` in `sealdex-gateway`.
Under limits on memory and CPU time: `test_walls_of_too_many_range_values_are_refused` in `tests/known_bugs/test_limits.py`.
