# The outcome of a delete is lost if its dialog is closed

Found by a model tester. **This is still open.**

**How it shows.** A refusal, or "could not confirm", goes into the closed dialog, or appears on the next document. The list
keeps its old count.

**Cause.** `reader.js` writes each error into the dialog.

**Fix to try.** Report it on the page, with the ID, and search again.

**Test.** `test_refused_delete_is_reported_after_its_dialog_is_closed` in `tests/known_bugs/test_page.py`, marked as expected to
fail.
