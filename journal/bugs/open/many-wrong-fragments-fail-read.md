# A large lying minority of a large cluster fails reads

Found by a model review. **This is still open above about 20 liars among 100 servers.**

**How it shows.** With 25 wrong fragments of 100, 2 of 20 searches for the object gave up after 4 s. With 49 the search practically never succeeds. No wrong object is returned.

**Cause.** A fragment has no authenticator, so a reader [searches for fragments that agree](../../decisions/storage/wrong-fragments.md). That search is exponential. It covers any minority of up to 40 servers.

**A fix exists, and was not built.** A hash of each fragment in the object's layout would identify the wrong ones. It changes the format, adds a hash for each server to every object in the replicated state, and needs a migration that reads every released object.

**Test.** `object_is_found_although_49_of_100_fragments_are_wrong` in `crates/sealdex-storage/src/object_check/mod.rs`, marked as expected to fail.
