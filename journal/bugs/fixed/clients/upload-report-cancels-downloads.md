# Closing the upload report after an expiry cancelled downloads

Found by a model review.

**How it showed.** A sign-in expired while a download ran and the upload dialog showed a report. Closing the report reloaded the page, which ended the download without a message.

**Cause.** The report and the downloads each delayed the reload, but the report then reloaded without asking the other again.

**Fix.** Closing the report dispatches the expiry event again, so the page reloads only if nothing else delays it.

**Test.** `test_download_outlasts_the_upload_report_of_an_expiry` in `crates/sealdex-gateway/web/tests/test_page.py`.
