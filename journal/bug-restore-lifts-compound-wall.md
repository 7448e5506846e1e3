# A restore takes a replaced document out of a wall on a conjunction or a period

Found by a model tester. **This is still open.**

**How it shows.** A wall denies `client:acme "project falcon"`, and the backup predates the label. After the restore, the walled
people read the document. So they do if the wall is on `date:2003`, and the backup gives a message of that year a wrong date
label. By reading, `add` has the first gap too.

**Cause.** `ProtectedLabels::new` takes only the single terms of a wall. `label_keeper.rs` copies only the stored version's date
labels, and that message has none.

**Fix to try.** Keep each label of a conjunction that the stored version matches, and drop a restored date label that would end
the match.

**Test.** `test_restore_keeps_a_label_of_a_walled_conjunction` in `tests/known_bugs/test_access.py`, marked as expected to fail.
