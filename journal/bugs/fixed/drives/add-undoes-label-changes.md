# `add` undid acknowledged label changes

Found by a model tester.

**How it showed.** A label that was removed during a run came back on an edited file. One that was added to a moved file's old
document was lost with that document.

**Cause.** The stale listing of a file's own ID was merged into its labels, and a moved file inherited labels only once.

**Fix.** The labels are computed from the version that the put replaces. Before a moved file is uploaded, a link in each direction
records the labels on which its two documents agree. A later run copies the differences before it replaces or deletes one, and
both updates require the labels that it saw. The removal of a walled or held label is not copied, because an admin does that to
let the old document go.

**Other options.** Merging all labels of the old document before its deletion would bring back a label that was removed from the
new one, and give a removed duplicate's labels to another matter's file.

**Cost.** 32 bytes of fingerprints for each moved file and for each of its labels, until the old document is gone.

**Test.** `label_changes_during_a_command_are_kept` and `label_changes_on_both_documents_of_a_moved_file_are_kept` in
`crates/sealdex/tests/cli/sync_deletions.rs`, and the seeded model in `sync_model.rs`.
