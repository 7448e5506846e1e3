# A public message inherits the wall of one walled copy

Found by a model tester. **This is still open.**

**How it shows.** A circular is in a public mailbox and in one with the walled label `team:hr`. Its copy in each public mailbox that `add` stores later gets `team:hr` too.
People behind that wall do not find the copy, and cannot download its mailbox. Nothing is disclosed, and the copies that were stored earlier stay visible.

**Cause.** A file inherits no label if an equal document has none. A member without a label has no file entry, so `add` sees only the walled copy.

**A possible fix.** Write an entry for every member. That adds a row for each message of the collection, and was not built or measured.

**Test.** `test_public_message_inherits_no_label_of_a_walled_copy` in `tests/known_bugs/test_drives.py`.
