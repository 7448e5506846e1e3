# A deleted file that had copies returned when it moved to another volume

Found by a model review, as a cost of [telling copies from moves by the inode](copy-of-deleted-file-is-skipped.md).

**How it showed.** One of two equal files had its document deleted, and moved to another file system under the same directory. `add --sync` stored it
with exit status 0. Without birth times the reverse happened, and a new copy was skipped.

**Cause.** Such a move creates a new inode, as a copy does, and `add` took every new inode for a copy.

**Fix.** `add` records each file's volume. A new inode is a copy if every deleted equal file is elsewhere in the input, or was on the same volume, where a move would
have kept its inode. Otherwise a move and a copy leave the same state, and the file fails. A volume is the path and the birth time of its mount point, because device
numbers change between mounts.

**Cost.** One fingerprint for each version. Once a deleted duplicate has left the drive, each later copy on another volume needs an `add` without `--sync`.

**Test.** `equal_file_on_another_volume_is_refused_if_a_deleted_copy_has_left` in `crates/sealdex/tests/cli/sync_evidence.rs`.
