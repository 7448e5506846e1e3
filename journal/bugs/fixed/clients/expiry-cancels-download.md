# An expiry cancelled a running download

Found by a model tester.

**How it showed.** A restricted caller's key expired during a download. The page reloaded, no file arrived, and nothing mentioned it.
For restricted callers it was a regression of the identity poll.

**Cause.** Any 401 reloaded the page, unless an upload deferred that.

**Fix.** A running download or delete also defers the reload. The page hides its results and the open document at once, and
reloads when the user dismisses its notice. An automatic reload would erase the outcome of a delete or of a failed download.

**Cost.** Notices, which can have document IDs, stay visible until then. If an upload's report is open too, closing it reloads
the page without waiting for downloads.

**Test.** `test_download_outlasts_an_expiry` in `crates/sealdex-gateway/web/tests/test_page.py`.
