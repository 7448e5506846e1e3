# A writer outside a wall can remove its label in two requests

Found by a model review. **This is still open.**

**How it shows.** A put cannot drop a walled label, but a delete and then a put without the label can. The walled people then
read the document.

**Cause.** Nothing remembers the labels of a deleted document.

**Fix to try.** Require the admin scope to delete a walled document, or remember walled labels by ID.

**Test.** `test_writer_cannot_remove_a_walled_label_in_two_requests` in `tests/known_bugs/test_access.py`, marked as expected to
fail.
