# A deleted document returned if its file had a second ID

Found by a model tester.

**How it showed.** After `add contracts`, the nightly command with the absolute path stored a deleted document again every night.

**Cause.** The recorded version belongs to the source, so it was ignored while any ID had that source.

**Fix.** Such a file's version is also recorded for its ID.

**Cost.** 16 bytes for each such file.

**Test.** `deleted_id_stays_deleted_if_its_file_has_another_id` in `crates/sealdex/tests/cli/sync_deletions.rs`.
