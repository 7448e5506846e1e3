# A moved, deleted file returns when its copy is removed

Found by a model tester.

**How it shows.** A file's document is deleted and the file is renamed. When a copy with the same modification time later leaves the drive,
`add --sync` stores the deleted file again, with the labels of that copy.

**Cause.** Among equal files the most similar path continued the vanished document, even if its inode was that of the deleted file.

**Fix.** A file with the inode of a deleted one continues no document whose file had another inode.

**Test.** `moved_deleted_file_does_not_continue_the_document_of_a_removed_copy` in `crates/sealdex/tests/cli/sync_evidence.rs`.
