# The retry of a restore installed a wall again

Suspected by a model tester.

**How it showed.** A restore installed a wall and was interrupted. An admin removed the wall, and the retry with the same key brought it back.

**Cause.** Every restore installs the backup's walls, also removed ones, and a retry could not tell that it had done so. Other entries have tombstones.

**Fix.** The write of each wall has a request ID that the other attempts with that key recognize, and they skip the wall. For a wall that is present, a command without a change has that ID.
A restore with a new key installs it as before.
The log forgets those commands before the later parts of a long restore, so a retry that finds such a part skips all walls.
Two attempts that install one wall at the same moment are ordered only by that wall's setting.

**Wrong guess.** That a wall which the first attempt found present needs no command, since the retry's write is then the only one. A model tester showed that the write follows the first documents, which no single restore does.

**Cost.** A keyed restore reads the window of request IDs once for each wall, and logs a command for each.

**Tests.** `retry_of_a_restore_does_not_install_a_wall_again` and `retry_of_a_long_restore_does_not_install_a_wall_that_the_log_has_forgotten`.
