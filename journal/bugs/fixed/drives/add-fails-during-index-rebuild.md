# `sealdex add` fails during the index rebuild after an upgrade

Found by a model tester.

**How it showed.** It exits with the 503 of a search, while puts succeed.

**Cause.** `add/stored.rs` searches for the stored files of its directories.

**Fix.** Up to a million pairs, the gateway answers that search from the records during the rebuild, so `add` succeeds without the index. In a larger cluster, or if it must search for
walled or held labels, `add` prints that it is waiting. An explicit `--retry-seconds` limits that wait; a first fix ignored it, and waited without end for a rebuild that was disabled.

**Other options.** Without the search, a moved file would lose its labels, and a new one its directory's walled label. In a large cluster, a scan for each directory would read as much as the rebuild.

**Test.** `test_add_waits_for_the_index_rebuild` in `tests/known_bugs/test_backups.py`. It waits 25 s, beyond the 20 s of ordinary retries.
