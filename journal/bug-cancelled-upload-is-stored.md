# "Sign out, and cancel the upload?" does not cancel

Found by a model tester. **This is still open.**

**How it shows.** A file that the gateway has already received is stored, and no report says so.

**Cause.** Closing the connection does not undo a received request.

**Fix to try.** Say that the current file may be stored, and report it after the sign-out.

**Test.** `test_upload_that_a_sign_out_cancels_is_absent_or_reported` in `tests/known_bugs/test_page.py`, marked as expected to
fail.
