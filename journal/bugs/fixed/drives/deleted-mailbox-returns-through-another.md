# The messages of a deleted mailbox returned through another mailbox

Found by a model tester.

**How it showed.** Someone deleted a whole mailbox by its ID. `add --sync` skipped that file and its exact copies, but stored its messages again from a
mailbox with other bytes, such as a copy that had since grown.

**Cause.** The members are deleted by the container's pending change, which did not say whether a user or a synchronization deleted it. So their
entries recorded no deletion.

**Fix.** The pending change has `is_user_deletion`, and its batches write the same entries as a deletion of each member by its ID.

**Rejected.** Marking the entry that has the labels from containers. Equal members share it, so it can have the label of a held custodian, whose
messages would then be skipped.

**Cost.** As after the deletion of one message, deleting a duplicate mailbox by its ID keeps its messages out of further mailboxes, with a warning.

**Tests.** `messages_of_a_mailbox_stay_deleted_only_if_a_user_has_deleted_it`, and `test_deleted_mailboxes.py`.
