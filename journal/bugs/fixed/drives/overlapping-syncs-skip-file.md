# After two overlapping synchronizations, a file that returns is skipped for ever

Found by a model tester.

**How it showed.** A file vanished during a long `add --sync`, and a second command deleted its document. When it returned, every
command reported that its document was deleted.

**Cause.** The second command removed the file's version, and the first recorded it again when it ended.

**Fix.** A command records no version that was already recorded when it began, unless it has stored the file, and none of a file
that is missing by then.

**Test.** `file_that_an_overlapping_command_saw_vanish_is_stored_when_it_returns` in `crates/sealdex/tests/cli/sync_evidence.rs`.
