# An open document stayed on the page after it gained a walled label

Left by the fix of `journal/bugs/fixed/access/page-keeps-walled-text.md`, which a model tester found.

**How it showed.** A document was open, or among the results, when someone gave it a label that a wall denies to the reader. Its text and its excerpt
remained until the next search, or until it was opened again.

**Cause.** The page polled only the caller's rights, which had not changed.

**Fix.** With each poll, the page of a restricted caller asks `/v1/readable-documents` which of the displayed IDs it may still read, and loads the results or the
document again if one is missing. The gateway decides from the tail and the resident index. Only if those cannot allow a document, as under a wall on a rare word, does it read
the record, and it caches that decision until the run is merged (`access_check.rs`). A hidden and an absent ID get the same answer.

**Other options.** Getting the displayed documents would put reads that nobody made in the audit log, and show servers which documents are on a screen. A log index or a
version stamp in the reply would show a restricted caller that others make updates, or that a hidden ID exists.

**Cost.** One new route. One more request and one audit record without IDs every 3 seconds, for each visible tab of a restricted caller that shows documents.

**Test.** `test_walled_label_removes_the_open_document` in `crates/sealdex-gateway/web/tests/test_page.py`, with a wall on a label and one on a word.
It pauses the browser's clock and advances it by 7 seconds, so a longer poll interval fails it and a slow machine does not.
