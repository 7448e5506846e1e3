# Overlapping exports keep deleted content, and a rotation from finishing

Found by a model tester.

**How it shows.** An export starts while an earlier one runs. `compact` then returns with a deleted file's fragments on the
servers, and a rotation does not finish for as long as exports overlap.

**Cause.** A scan session pins every object of the table, also those that only another session pins (`state/sessions.rs`).
`compact` lists the sessions once.

**Fix.** A scan pins only the objects that an envelope references at its start or while it is open. `compact` returns only when the replaced objects have left the catalog.

**Cost.** The task has a new number in the log. The former one is `Task::LegacyScan`, so old logs replay to the same state.

**Test.** `scan_does_not_pin_the_objects_that_only_an_earlier_scan_keeps`, and `test_rotation_finishes_while_exports_overlap` in `tests/known_bugs/test_purge.py`.
