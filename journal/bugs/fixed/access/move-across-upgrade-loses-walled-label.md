# A move that was pending at the upgrade lost a walled label

Found by a model tester.

**How it showed.** The third release stored a moved file under its new ID, and left the old document. After the upgrade, the old document got a walled
label. `add --sync --delete` deleted it with exit status 0, and the new document never got the label.

**Cause.** Label changes follow the links of a move (`add/move_links.rs`), and that release wrote none.

**Fix.** `add/unlinked_moves.rs` refuses to delete a document that has neither a link nor a recorded modification time, if an
identical file lacks one of its labels, and has no other of that name. The message has the command for a move and that for a duplicate.
[A later fix](../drives/pending-move-of-edited-file-loses-label.md) widened both conditions.

**Rejected.** Copying the label would hide a public file whose walled duplicate was removed, which leaves the same state. Refusing without the test
of the modification time would stop every later removal of such a duplicate. A first version compared only walled and held labels, and missed one that an API key denies.

**What it does not cover.** The removal of a label is not copied, and nothing is checked if a new file replaces the old document, which looks like
any edit of a duplicate. The changelog's step, `add --sync --delete` before the upgrade, leaves no move pending.

**Cost.** A duplicate with a label of its own that vanished before the first `add` of this release needs `sealdex delete` or `--allow-missing-labels`.

**Test.** `test_unlinked_move_keeps_its_old_document_with_a_walled_label` in `tests/known_bugs/test_drive_upgrades.py`.
