# The watchdog aborted requests to a healthy gateway

Found by a model tester.

**How it showed.** With six slow downloads running, a search failed with "Sealdex cannot be reached". It was a regression of the watchdog.

**Cause.** The probe waited for one of the browser's six HTTP/1.1 connections, and its timeout counted that wait.

**Fix.** The probe has `credentials: "omit"`, and browsers keep a separate connection pool for such requests. Counting the
progress of downloads as a reply would not help six tabs that wait for OCR.

**Cost.** A proxy that requires a cookie answers the probe itself, so that only the proxy's own timeout ends a request.

**Test.** `test_search_waits_for_downloads_that_use_every_connection` in `crates/sealdex-gateway/web/tests/test_page.py`.
