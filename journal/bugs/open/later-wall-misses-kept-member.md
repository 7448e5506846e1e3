# A wall that follows its label misses a message that only a standby has

A model found this while it fixed [the case of an earlier wall](../fixed/backups/standby-keeps-unwalled-member.md). **Open.**

**Symptom.** A mailbox gets a label, and a message leaves its file. A standby restores that backup, and keeps the message. A wall that is then set on the label
does not hide it.

**Cause.** A restore gives the members that its backup lacks only those new labels of their container that are protected at that time, as `unverified` ones.

**Considered.** Giving them every new label as an `unverified` one would cover later walls and grant nothing. But each restore of an older backup would then relabel
the newer messages, and any new label would block its container until the job ends.

**Test.** `test_message_that_a_standby_keeps_is_behind_a_later_wall` in `tests/known_bugs/test_copied_containers.py`, marked as expected to fail.
