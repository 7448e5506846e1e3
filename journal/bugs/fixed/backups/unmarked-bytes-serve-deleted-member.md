# The bytes of a container are served with a deleted member where their mark is missing

Model testers found the first three cases, and a model the last, by reading.

**Symptom.** A hold keeps the bytes of a mailbox that has a deleted message. They were served by the previous release after it had restored a backup of
a finalized cluster, in an export before `finalize`, between `finalize` and the pass that marks them, and after the restore of an earlier backup into a new cluster.

**Cause.** Only cluster version 11 has the mark. The test that stands in for it ended at `finalize`, and the export ignored its result.

**Fix.** That test applies until the pass has ended, and to exports. A finalized cluster writes backup format 6, which the previous release refuses. The
restore of an earlier format gives each container an empty change, whose end decides about the bytes: one more write and up to two searches for each.

**Test.** `tests/known_bugs/test_unfinalized_containers.py`.
