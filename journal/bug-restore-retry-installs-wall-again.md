# The retry of a restore installed a wall again

Suspected by a model tester.

**How it showed.** A restore installed a wall and was interrupted. An admin removed the wall, and the retry with the same key brought it back.

**Cause.** Every restore installs the backup's walls, also removed ones, and a retry could not tell that it had done so. Other entries have tombstones.

**Fix.** The write of each wall has a request ID that the other attempts with that key recognize, and they skip the wall. A restore with a new key installs it as before.
Two attempts that install one wall at the same moment are ordered only by that wall's setting.

**Cost.** A keyed restore reads the window of request IDs once for each wall.

**Test.** `retry_of_a_restore_does_not_install_a_wall_again`.

**Not covered.** If the first attempt found the wall present, it wrote nothing, and the retry installs the wall after its removal. The restore then installs it once, at a moment within the request.
