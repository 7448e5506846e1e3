# Servers see whether an import replaces a stored document

Found by a model review. **This is still open.**

**How it shows.** An import of a line without content scans the segments only if its ID is stored.

**Cause.** `content_check.rs` skips its search for documents with text unless an imported ID is live.

**Fix to try.** Search whenever an import has such a line, or keep those terms resident.

**Test.** `test_servers_do_not_see_whether_an_import_replaces_a_document` in `tests/known_bugs/test_access.py`, marked as
expected to fail.
