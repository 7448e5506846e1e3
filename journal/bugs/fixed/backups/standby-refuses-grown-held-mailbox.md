# A standby refuses every backup once a held mailbox has grown

Found by a model tester.

**How it showed.** The primary let a held mailbox grow. On a standby that had the hold, that restore and all later ones got 409.

**Cause.** Only an upload compares a new file with the held members. A restore took other bytes for the loss of all of them.

**Fix.** The container [records the earlier bytes that passed that comparison](../../../decisions/files/container-history.md), and a restore accepts its line over those.
This holds for the replacements after `finalize`, up to 1,024 between two restores.

**Test.** `test_standby_restores_a_held_mailbox_that_has_grown` and `test_standby_restores_a_rewritten_archive_unless_its_bytes_are_held` in
`tests/known_bugs/test_copied_containers.py`.
