# The purge shows servers that a delete hit a document, and its shard

Found by a model review. **This is still open.**

**How it shows.** After the delete of an unknown ID, `compact` replaces no segment. After that of a stored one, it replaces
exactly its shard's.

**Cause.** A run is rewritten only if it has a deleted document.

**Fix to try.** Rewrite every run that is due once any update has been sealed, which costs rewrites.

**Test.** `test_servers_do_not_see_whether_a_delete_hit_a_document` in `tests/known_bugs/test_access.py`, marked as expected to
fail.
