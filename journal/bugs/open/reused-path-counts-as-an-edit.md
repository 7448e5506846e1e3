# A new file at the path of a moved one counts as its next version

Found by a model tester, and by that tester's model of a drive. **This is still open.**

**How it shows.** A file is renamed, and an unrelated one takes its path before the next `add --sync`.

- The new file gets the labels of the former one, and labels grant access. The renamed file keeps them too.
- If the former file has left the given directory, the command replaces its document. A later command for its new directory stores it
  with only its walled and held labels.
- If the file at the path is an exact copy, its entry counts as present. The former file's birth time is then no evidence, so an edit of a deleted
  one is stored. This case has a fix that was not tried: `Relations::new` could compare the birth time of the file at the path.

**Cause.** A word processor that keeps a backup leaves the same files, times and bytes, and so does any save through a temporary file
when the former one is out of sight. The new file must then keep the labels.

**What was considered.** Refusing whenever the document has a label that no rule gives would fail each save of each labeled document. Only
the first file of a renumbered series is affected, because the others are identified by their bytes. One command for the whole drive avoids the second case.

**Test.** `tests/known_bugs/test_reused_paths.py`, marked as expected to fail.
