# A move that was pending at the upgrade loses a walled label if the file is edited or copied

Found by a model tester. **This is still open.**

**How it shows.** The third release stores a moved file, and leaves its old document. After the upgrade that document gets a walled label, and the file
is edited or copied. `add --sync --delete` deletes the old document with exit status 0, and the moved file's document lacks the label.

**Cause.** [The check of unlinked moves](bug-move-across-upgrade-loses-walled-label.md) compares only unchanged documents, and nothing if a new file has the bytes.

**Fix to try.** Record the pair of equal documents at the first `add` of this release. A comparison with the replaced version alone would refuse
for one night only, since the edit destroys that evidence.

**Test.** `test_unlinked_move_of_an_edited_file_keeps_its_walled_label` in `tests/known_bugs/test_drive_upgrades.py`, marked as expected to fail.
