# A standby keeps a removed message without its mailbox's wall

Found by a model tester.

**How it shows.** A mailbox is walled, and a message leaves its file. A standby that restores the next backup keeps that message, without
the wall. The fifth release deleted it.

**Cause.** A restore neither deletes nor relabels a member that its input lacks, because that lost newer messages and overwrote members' own
labels.

**Proposed fix.** Once the job has stored all lines, give the protected labels that the container has gained to the members without a line.
The job does not know those yet.

**Test.** `test_message_that_a_standby_keeps_gets_the_wall` in `tests/known_bugs/test_copied_containers.py`, marked as expected to fail for
this case.
