# A standby refuses every backup once a held mailbox has grown

Found by a model tester.

**How it shows.** The primary lets a held mailbox grow. On a standby that has the hold, that restore and all later ones get 409, and restore
nothing. A restore from a store also gets 409 if over 50,000 newly held documents differ.

**Cause.** `check_held_members` takes other bytes of a container for the loss of every held member.

**Proposed fix.** A restore deletes no member, so compare only the container's own held bytes, and accept a file that extends them.

**Test.** `test_standby_restores_a_held_mailbox_that_has_grown` in `tests/known_bugs/test_copied_containers.py`, marked as expected to fail.
