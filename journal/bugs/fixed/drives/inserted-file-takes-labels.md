# A new file at the path of a renamed one counts as that file

Found by a model tester, and by that tester's model of a drive.

**How it showed.** A file was renamed, and another one took its path before the next `add --sync`.

- An unrelated file got the labels of the former one, and labels grant access.
- An exact copy hid that the former file had left, so an edit of a deleted or walled file was stored as a new one.

**Cause.** A word processor that keeps a backup leaves the same files, times and bytes. And an entry whose path has its bytes counted as present,
whatever the birth time, which the listing overwrote before the plan.

**Fix.** `check_reused_path` fails both files if a label would pass that no rule gives, unless the renamed one is named like a backup. The advice
moves the document first. A birth time is evidence whenever the file at its path has another one, and the new one is recorded after the plan.

**Cost.** A decision if a labeled file is moved away and its next version takes the path on the same day. Without birth times, also if it is copied with
its modification time and then edited. [One case is open](../../open/reused-path-counts-as-an-edit.md).

**Test.** `tests/known_bugs/test_reused_paths.py`, and `insert_file` and `edit_behind_copy` in the planner's model.
