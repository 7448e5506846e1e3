# A file that is unzipped from a new walled archive is public

Found by a model tester.

**How it showed.** The archive and the file arrived on the same day.

**Cause.** All files were planned before the first upload, when the members had no entries.

**Fix.** `new_members.rs` uploads the containers with a protected label first, looks up the bytes of the other uploads, and
plans again only those that now lack a protected label. Planning all of them again would have compared them with directories
that the first uploads had changed.

**Limits.** A listing of over 30,000 new files plans the containers in its first partitions, which reads the start of each file
once more. Some copies [were still stored first](large-listing-stores-member-copy-first.md) there.

**Test.** `copy_of_a_member_of_a_new_walled_archive_gets_its_label` in `crates/sealdex/tests/cli/sync_presence.rs`.
