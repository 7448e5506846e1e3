# A download had no timeout after its headers

Found by a model tester.

**How it showed.** The gateway was paused during a download. After 45 seconds there was no file and no error.

**Cause.** `sendRequest` stopped the watchdog when the headers arrived.

**Fix.** It reads the body of every reply, with a watchdog for each chunk, so that a slow transfer is not aborted.

**Cost.** A download is in the tab's memory until its last chunk has arrived.

**Test.** `test_download_times_out_after_its_headers` in `crates/sealdex-gateway/web/tests/test_page.py`.
