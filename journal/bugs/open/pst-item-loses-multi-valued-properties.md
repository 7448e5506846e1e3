# A distribution list in a PST file loses its members

Found by a model tester. **This is still open.**

**How it shows.** Its addresses are neither indexed nor in the member's MSG file, and it has no warning.

**Cause.** `write_properties` in `pst/item.rs` omits the properties with several values, and the MSG parser reads none.

**What was considered.** Copying them changes the bytes of stored members, so a held mailbox with such a list could no longer grow. With a new key, and the old one as a
former key, the stored member would stay, but never follow an edit.

**Test.** `test_distribution_list_is_found_by_its_member` in `tests/known_bugs/test_outlook_items.py`, marked as expected to fail.
