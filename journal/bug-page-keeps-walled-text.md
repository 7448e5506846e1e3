# Walled text stays on an open page

Found by a model tester. **This is still open.**

**How it shows.** After a new wall hides an open document, its text, excerpt and labels remain until the next search.

**Cause.** The page notices the change at its status poll, but hides only the sidebar.

**Fix to try.** Load the results and the document again when the rights change.

**Test.** `test_open_document_disappears_behind_a_new_wall` in `tests/known_bugs/test_page.py`, marked as expected to fail.
