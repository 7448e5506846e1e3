# A moved empty file loses its labels

Found by a model tester.

**How it showed.** `add --sync --delete` stores it without labels, and deletes its old document.

**Cause.** Empty files are all equal, so they are left out of the detection of moves.

**Fix.** An empty file continues an outdated empty document if it has the recorded modification time of its file, or its name.
From there it is treated like any moved file.

**Other options.** Pairing the only vanished with the only new empty file gives one client's labels to another's placeholder, and
refusing every other delete would stop most nightly runs.

**Test.** `moved_empty_files_keep_their_own_labels` in `crates/sealdex/tests/cli/sync_evidence.rs`.
