# Download returns another version than the page shows

Found by a model tester. **This is still open.**

**How it shows.** A colleague replaces the open document, and Download gives the new bytes without a notice.

**Cause.** `reader.js` sends no `If-Match`.

**Fix to try.** Send it.

**Test.** `test_download_has_the_displayed_version` in `tests/known_bugs/test_page.py`, marked as expected to fail.
