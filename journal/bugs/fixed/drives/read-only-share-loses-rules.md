# A read-only share loses its rules at another mount point

Found by a model tester.

**How it showed.** Without `--drive`, it became a new drive, and its files were stored again without their rules and deletions.

**Cause.** Only a marker, a location or a name identified a drive.

**Fix.** `unmarked_drives.rs` samples one stored file under each of 16 children of every drive without a marker. A directory
without entries that has half of those paths, and the bytes of one, fails with the commands of `drive attach`.

An empty mount point also made its files count as missing, so that a copy elsewhere took their documents. It now proves nothing.

**Limits.** A mount of only a subdirectory of the share is not recognized, nor is any mount by a restricted key, which cannot
list drives.

**Test.** `read_only_share_is_recognized_at_another_mount_point` in `crates/sealdex/tests/cli/sync_rules.rs`.
