# An import makes searches wait for the runs that a merge has rewritten

**How it shows.** A gateway searches the previous runs while it loads their successors. If it has to switch before that has ended,
all its searches wait for the rest of the load, which took [10 to 20 s](../../measurements/labels-upgrade-on-separate-machines.md)
at 50 million documents. No answer is wrong. [Reads no longer cause the switch](../fixed/storage/readers-lose-their-snapshot.md).

**Cause.** A snapshot has one whole catalog. An import, or a seal of updates that the gateway has not applied, is visible only in a
catalog that also has the merged runs. The updates of a long transition also end it, at a sixteenth of the memory budget.

**Left to try.** A view that has the new run beside the previous inputs of the merge. The deletion sets of the import would have to be
translated back to those inputs. Or have all gateways load an index and its table before the publication, as owners do.

**Test.** `import_during_a_slow_load_does_not_make_searches_wait_for_the_merged_run` in
`crates/sealdex-client/src/tests/transitions/mod.rs`, marked `should_panic`.
