# "Sign out, and cancel the upload?" did not cancel

Found by a model tester.

**How it showed.** A file that the gateway had already received was stored, and no report said so. A sign-out in another tab
stopped a batch without a question or a report.

**Cause.** Closing the connection does not undo a received request, and the sign-out erased the report.

**Fix.** The question says how many files are saved, and which one may be saved too. It is also asked if another tab is uploading.
The sign-in form then repeats the counts. It names the file only in the tab that signed out, and only for 30 seconds, because the
next person must not see it.

**Other options.** Waiting for the reply would leave the person signed in during a long OCR, after she has walked away. Deleting
the file afterwards needs the token that the sign-out revokes, and cannot undo a replacement.

**Cost.** A tab that crashes during an upload causes one needless question.

**Test.** `test_sign_out_reports_the_upload_that_it_stops` in `crates/sealdex-gateway/web/tests/test_page.py`.
