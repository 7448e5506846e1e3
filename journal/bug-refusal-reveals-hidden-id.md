# A refusal reveals that a hidden ID exists

Found by a model review. **This is still open.**

**How it shows.** A walled key's put or delete gets 403 for a hidden ID, such as a path, and 200 for an unknown one. The time of
a prefix search also grows with hidden words.

**Cause.** IDs share one namespace, and an update must not replace a hidden document.

**Fix to try.** Answer a delete of a hidden ID as that of an unknown one. A put cannot be answered so without losing one of the
two documents.

**Test.** `test_delete_does_not_reveal_that_a_hidden_id_exists` in `tests/known_bugs/test_access.py`, marked as expected to
fail.
