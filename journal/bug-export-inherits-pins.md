# Overlapping exports keep deleted content, and a rotation from finishing

Found by a model tester. **This is still open.**

**How it shows.** An export starts while an earlier one runs. `compact` then returns with a deleted file's fragments on the
servers, and a rotation does not finish for as long as exports overlap.

**Cause.** A scan session pins every object of the table, also those that only another session pins (`state/sessions.rs`).
`compact` lists the sessions once.

**Fix to try.** Pin only objects that an envelope references, and wait until no session pins an unreferenced one. Old logs must
replay as before.

**Test.** `test_rotation_finishes_while_exports_overlap` in `tests/known_bugs/test_purge.py`, marked as expected to fail, not
strictly, since timing decides.
