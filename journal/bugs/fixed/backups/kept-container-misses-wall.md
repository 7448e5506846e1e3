# A standby missed the wall of a mailbox with a deleted message

Found by a model tester.

**How it showed.** A mailbox was walled, and lost a message. After the restore of both backups, the standby had the mailbox and that message
without the wall.

**Cause.** A restore omits a line that would only delete, and omitted its labels with it.

**Fix.** It first adds the line's protected labels to the stored version, as an ordinary label change.

**Test.** `test_message_that_a_standby_keeps_gets_the_wall` in `tests/known_bugs/test_copied_containers.py`.
