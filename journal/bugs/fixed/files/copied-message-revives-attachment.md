# A deleted attachment returns in a further copy of its message

A model tester found this.

**Symptom.** An attachment was deleted, and its mailbox gained a second copy of the message, whose attachment was omitted. The next replacement stored it. With `--sync`,
this needed a message that had been stored whole before its expansion.

**Cause.** An omitted attachment leaves no deleted member, and only a new copy was compared with the other copies. `--sync` would still have skipped the deleted bytes, but
the copy had inherited [`History::was_whole`](deleted-duplicate-takes-stored-attachment.md), which exempts attachments from that check.

**Fix.** Each replacement compares a missing attachment with the deleted ones of all copies of its message. A copy inherits `was_whole` only from a message that has no
attachments stored or deleted yet.

**Test.** `test_deleted_attachment_stays_deleted_in_a_further_copy_of_its_message` in `tests/known_bugs/test_displaced_members.py`.
