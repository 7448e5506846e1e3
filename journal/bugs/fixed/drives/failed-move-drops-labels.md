# A moved file lost its labels if its upload failed

Found by a model tester.

**How it showed.** A walled file was renamed and a new one saved at its path. The first upload failed and the second succeeded.
The next run stored the renamed file without any label.

**Cause.** The old document was the only evidence of the move, and was replaced regardless.

**Fix.** Uploads run in stages: a document is replaced only after the files that inherit its labels are stored. Files that swapped
paths first get their new labels on their old documents. The labels of every replaced version are recorded before the first
upload.

**Cost.** Labelled files write their fingerprints before the uploads as well as after. A file waits for as long as the one with
its former bytes fails.

**Test.** `moved_file_keeps_its_labels_if_an_upload_fails` in `crates/sealdex/tests/cli/sync_deletions.rs`, and
`replaced_version_leaves_its_labels_as_evidence` in `sync_walls.rs`.
