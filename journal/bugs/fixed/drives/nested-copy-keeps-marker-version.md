# A drive deletes the documents of its copy inside another host's drive

Found by a model tester.

**How it showed.** Both were accepted as the drive, and the original deleted the copy's new files. A second cluster also lowered
the version of a marker, and the first then refused the drive.

**Cause.** Only the marker of the given directory's drive got a new version, which was computed from the cluster's record alone.

**Fix.** Each listed drive gets a version above both its record and its marker. That is one request and one fsync for each
nested drive.

**Test.** `listing_of_a_nested_copy_outdates_the_original_and_lowers_no_version` in `crates/sealdex/tests/cli/sync_rules.rs`.
