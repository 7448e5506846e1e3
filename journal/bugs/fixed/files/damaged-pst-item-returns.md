# A damaged version of a deleted PST item is stored again

Found by a model tester.

**How it shows.** A message of a PST file is deleted. The file is then replaced by a copy in which that message's attachment is damaged. The message returns under a new ID, with a warning.

**Cause.** An item's key hashes its readable parts, so damage changes it. `containers/damaged_items.rs` compares a damaged item with the stored members of its day, but not with the deleted ones.

**Fix.** A new damaged item is not stored if the file has not had a deleted member of its day so far. An empty member below `(not stored)/` has a warning that says how to review it, so nothing is missed silently,
and the stored items of that day stay. A deleted member records whether it was damaged, so that its repaired version is refused too, but no other new item of its day before such a deletion.

| Rejected | Why |
|---|---|
| A key without the bodies and attachments | Different drafts would be equal, and the deletion of one would skip the other |
| Store it with `restored:unreviewed` | Hides it only from callers behind a wall |

A damaged copy under another ID is another file, and its damaged item is stored.

**Test.** `test_damaged_version_of_a_deleted_item_stays_deleted` in `tests/known_bugs/test_families.py`.
