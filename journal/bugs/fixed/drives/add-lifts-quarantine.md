# `add` lifts the quarantine of a restore

A model tester found this.

**Symptom.** A restore returns a deleted document in quarantine. Before its review, its file is copied, renamed and
edited, or added with `--replace`. `add` succeeds, and a walled key reads the text. After the rename, `--delete` also
removes the quarantined document, so the review no longer lists it. With a walled label instead, the copy inherits it
and the other two fail.

**Cause.** `ProtectedLabels::new` in `sealdex-gateway/src/drives/protection.rs` has the labels of walls and holds, but
not `QUARANTINE_LABEL`, which only `access/walls.rs` denies.

**Fix.** `ProtectedLabels::new` has that label whenever a wall or an API key denies anything.

**Test.** `test_add_keeps_the_quarantine` in `tests/known_bugs/test_quarantined_files.py`.
