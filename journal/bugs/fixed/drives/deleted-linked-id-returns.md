# A deleted document returned if a link gave its file a second ID

Found by a model tester.

**How it showed.** With `current -> 2024` in the drive, `add --sync` stored the deleted `current/memo.txt` again. So it did for
the first of two IDs that two commands had stored.

**Cause.** The versions of all of a file's sources were ignored once any had another document. The version by ID, which should
stand in, was recorded only if that other document existed before the command.

**Fix.** Only the source that another document really has is ignored, which also covers what the previous release recorded. The
version by ID is always recorded, because `add FILE` does not see the file's other IDs.

**Cost.** 16 bytes for each file. A file with the ID and the bytes of a deleted document is skipped whatever its source.

**Test.** `either_id_of_a_file_stays_deleted` in `crates/sealdex/tests/cli/sync_deletions.rs`, and `delete_one_of_two_ids` in the model.
