# An open document stays on the page after it gains a walled label

Left by the fix of `bug-page-keeps-walled-text.md`, which a model tester found. **Open.**

**How it shows.** A document is open, or among the results, when someone gives it a label that a wall denies to the reader. Its text and its excerpt
remain until the next search, or until it is opened again. The gateway refuses every new request for it, including the download.

**Cause.** The page polls only the caller's rights, which have not changed.

**Why it is not fixed.** No fix was built. Polling the displayed documents would put reads that nobody made in the audit log, and show servers which
documents are on a screen and for how long. A log index in the reply of `/v1/identity` would show a restricted caller how many updates others make.

**Plan.** A new request that tells from the gateway's snapshot alone whether the displayed versions are still current, so that the page reads only a changed one again.

**Test.** `test_walled_label_removes_the_open_document` in `crates/sealdex-gateway/web/tests/test_page.py`, expected to fail.
