# A damaged version of a deleted PST item is stored again

Found by a model tester.

**How it shows.** A message of a PST file is deleted. The file is then replaced by a copy in which that message's attachment is damaged. The message returns under a new ID, with a warning.

**Cause.** An item's key hashes its readable parts, so damage changes it. `containers/damaged_items.rs` compares a damaged item with the stored members of its day, but not with the deleted ones.

| Option | Objection |
|---|---|
| A key without the bodies and attachments | Different drafts would be equal, and the deletion of one would skip the other |
| Skip a damaged item if one of its day was deleted | It may be another item, which would be missed |
| Store it with `restored:unreviewed` in that case | Hides it only from callers behind a wall. Not built |

**Test.** `test_damaged_version_of_a_deleted_item_stays_deleted` in `tests/known_bugs/test_families.py`, marked as expected to fail.
