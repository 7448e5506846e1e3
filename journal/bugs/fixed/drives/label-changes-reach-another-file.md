# A file's label changes were copied to another existing file

Found by a model tester.

**How it showed.** A form was filed for two clients and the original removed. One copy was relabeled and edited, and the next
`add --sync` gave the other copy that client's label. A file that was restored at its old path did the same.

**Cause.** Changes followed the links of every outdated document, also from one copy back to the original and on to the other
copy. A link between two documents that both had files was never removed.

**Fix.** A change goes to an outdated document only if that has no link to a second copy. It goes to an existing file's document only
in a command that replaces or deletes its origin. A command that finds the file at both paths removes their links. A file that is
restored and edited between two commands looks like a new file at the old path, whose document's changes are still copied.

**Cost.** Each command looks up the links of all listed documents, in at most 256 requests for up to 6 million. Not measured.

**Test.** `label_changes_do_not_reach_another_existing_file` in `crates/sealdex/tests/cli/sync_deletions.rs`, and `relabel_one_copy` in the model.
