# Readers lose their snapshot in a compaction

Found by model testers, with six scripts.

**Symptom.** Without any fault, term reports and searches with hits or excerpts got 503 during `compact`. On a gateway that loaded
the rewritten runs slowly, one get made all searches wait for 17 s, and owners freed a replaced index while it was still searched.

**Cause.** Nothing knew who was reading. Servers kept a replaced file for 15 to 60 s, owners an index for 15 s, and a transition
lasted at most 30 s. A purge and a collection of packs waited for nobody. A get also refused the objects of a replaced run, and its
failure, like the start of every report, switched the whole gateway to the unloaded runs.

**Fix.** Each view of a catalog is a pin, and [read leases](../../../decisions/storage/read-leases.md) make servers, purges, collections
and owners respect it. That holds from cluster version 11.

**Tests.** `crates/sealdex-client/src/tests/transitions/pinned_reads.rs` has the model test, the dead client and the purge deadline.
`get_during_a_slow_load_does_not_make_searches_wait` and the tests after it are in `mod.rs` beside it.
