# A renumbered archive or mailbox gives labels and deletions to other members

A model tester found this.

**Symptom.** A deleted member returned under its new number, and a new one was skipped in its place. The survivor of two copies,
or of two contacts with one name, took the deletion of the other. An attachment kept the envelope of a former message.

**Cause.** A key was taken for an identity, and a member with equal bytes for unchanged.

**Fix.** [Members are matched before any write](../../../decisions/files/member-matching.md), by content first. Unchanged means
equal bytes, name, folders and family.

**Test.** `labels_and_deletions_stay_with_their_contents` in `containers/matching/tests.rs`, and
`renumbered_archive_keeps_its_labels_and_deletions` in `crates/sealdex/tests/cli/sync_members/replacements.rs`.
