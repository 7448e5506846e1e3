# `add . --sync` skips a new file whose relative path and bytes a deleted document had

Found by a model tester. No release had it.

**How it showed.** A new matter's `./lease.txt` was reported as deleted every night, because an earlier matter had had an equal
file.

**Cause.** The fingerprint that keeps one of a file's two IDs deleted had only the ID and the bytes.

**Fix.** Its value also has the source. Its key stays the ID, so that a synchronization that deletes the document can remove it
for all sources.

**Test.** `equal_file_with_the_relative_id_of_a_deleted_document_is_stored` in `crates/sealdex/tests/cli/sync_evidence.rs`.
