# A deleted member returns if its ID differed from its key

A model tester found this.

**Symptom.** A walled member keeps its ID through a renumbering, and is then deleted. `add --sync` stores an edit of its entry, without the
label or a warning. Likewise an edited message keeps its ID and is deleted, and the next upload of the grown mailbox stores it again. The
previous release kept both deleted.

**Cause.** The record of a deleted member has only its ID, so `match_members` looks for the deletion under a key that the entry no longer
has.

**Fix.** An entry now also names the bytes of each deleted message, and those stay deleted in its container under any key. While another
content has the key of a deleted member, new bytes that need a numbered key are quarantined. They are stored, because they may be unrelated.

**Test.** The first two tests in `tests/known_bugs/test_displaced_members.py`.
