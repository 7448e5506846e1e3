# A file gets the labels of an unrelated one

Found by a model tester.

**How it showed.** Inserting an exhibit gave each renumbered file the client of its neighbor. A directory from a template took the rule and the documents of a
removed one. Two drives that were added as `.` shared one document with both clients.

**Cause.** A whole chain of moves became edits, any equal bytes counted as a move and as a vote for a rename, and an equal ID merged labels.

**Fix.** Only the first move of a chain becomes a copy. Bytes that another file still has identify nothing, so they cast no vote and carry no label. A file
changes no label of another source's document.

**Test.** `renumbered_files_keep_only_their_own_labels`, `copies_of_a_template_take_neither_the_rule_nor_the_labels_of_a_removed_directory` and
`equal_file_with_the_id_of_another_drive_changes_no_label` in `crates/sealdex/tests/cli/sync_safety.rs`.
