# Renamed mailboxes can swap the deleted and the live copy of a message

A model found this while it fixed [the case of a renamed directory](../fixed/files/renamed-directory-swaps-deliveries.md). **Open.**

**Symptom.** Two mailboxes in one archive have a message, which is deleted in the first. A replacement renames both mailboxes. The message is then stored once, but in the
first mailbox. This needs copies with equal bytes or, by the code, a new export that changes the bytes of both.

**Cause.** Neither the bytes nor the paths tell the two copies apart, so `pair_moved_members` follows the order of the file.

**Considered.** The other messages of each mailbox could show which stored mailbox it was. That was not built.

**Test.** `test_renamed_mailboxes_keep_the_deletion_of_one_of_two_equal_messages` in `tests/known_bugs/test_displaced_members.py`, marked as expected to fail.
