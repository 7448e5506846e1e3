# The messages of a deleted mailbox return through another mailbox

Found by a model tester. **This is still open.**

**How it shows.** Someone deletes a whole mailbox by its ID. `add --sync` skips that file and its exact copies, but stores its messages again from a
mailbox with other bytes, such as a copy that has since grown. They keep their walled labels.

**Cause.** The members are deleted by the container's pending change, which does not say whether a user or a synchronization deleted it. So their
entries do not record a deletion.

**A possible fix.** Record that in the pending change, and mark the entries in `update/member_entries.rs`.
