# A standby keeps a removed message without its mailbox's wall

Found by a model tester.

**How it showed.** A mailbox was walled, and a message left its file. A standby that restored the next backup kept that message, without the wall.

**Cause.** A restore neither deleted nor relabeled a member that its input lacked.

**Fix.** The container [records the protected labels that it has gained](../../../decisions/files/container-history.md), and each member the restore that stored it. Once
the job has ended, the other members get those labels, as unverified ones. This needs cluster version 11 on the standby.

**Test.** `test_message_that_a_standby_keeps_gets_the_wall` and `test_standby_walls_only_the_messages_that_the_backup_lacks` in
`tests/known_bugs/test_copied_containers.py`.
