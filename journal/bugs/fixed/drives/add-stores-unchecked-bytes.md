# `add` checked one read of a file and stored another

Found by a model tester.

**How it showed.** Walled bytes that were copied over a file during a run were stored without the label, and the wrong version was
recorded.

**Cause.** Nothing compared the uploaded bytes with the hash that the checks had used.

**Fix.** The upload hashes its stream, and withholds the end of the form on a mismatch. That file fails.

**Other options.** An error in the body would be retried like a network error, so it goes through a channel. Deciding that one
file again would skip the comparison with the other files.

**Cost.** A second SHA-256 of each uploaded file. A file that is saved during the run fails, so that run deletes nothing.

**Test.** `file_that_changes_after_its_check_is_not_stored` in `crates/sealdex/tests/cli/sync_walls.rs`.
