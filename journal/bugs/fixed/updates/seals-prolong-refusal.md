# A refusal took up to 60 s while seals began

Found by a model tester. The fix of `journal/bugs/fixed/updates/slow-update-is-not-repeated.md` caused it.

**How it showed.** During reindexing, the update of an outdated file by a key that denies a word took 30 s to get its 503, instead of 5 s.

**Cause.** Any `Unavailable` was repeated if a seal had begun meanwhile, whether or not the seal had caused it.

**Fix.** Only the log's rejection of an outdated read is repeated.

**Test.** `seal_does_not_extend_the_retries_of_another_refusal` in `crates/sealdex-client/src/tests/slow_rounds.rs`.
