# A deleted document returns if another key resumes an interrupted `add`

Found by a model review. **This is still open.**

**How it shows.** `add` is killed or loses the cluster, and one of the documents that it stored since its last checkpoint is
deleted. If the next `--sync` has another API key, or follows more than 262,144 commands later, it stores that file again. By
reading, it also does if the file was moved meanwhile.

**Cause.** Only [the put's `Idempotency-Key`](bug-interrupted-add-revives-deleted.md) shows that it applied. Such keys are scoped
to the caller, and remembered for that many commands.

**What was tried.** The key and the checkpoints reduce it from all files of the command to those of its last seconds. Keys that
all callers share would let one user suppress another's update. A complete fix needs the put and its fingerprint in one command of
the log.

**Test.** `test_another_key_keeps_a_document_deleted_after_an_interrupted_add` in `tests/known_bugs/test_command_line.py`, marked
as expected to fail.
