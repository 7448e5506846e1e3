# The web page lost typed text, and hid outcomes

A model tester found these in Chromium. Each has a test in `web/tests/test_page.py` that failed before its fix.

| Symptom | Fix |
|---|---|
| A delete after a change elsewhere failed at every try | Status 412 reloads the reader |
| The end of an upload or a new wall erased the typed query, and reset the reader | Both repeat only the displayed search, and the reader keeps its position in an unchanged version |
| A reload hid which files an upload had saved | The tab stores the report, and shows it only to the same caller |
| A file that was edited after its selection had an unknown outcome at every try | The page reads its last byte first. That was wrongly expected to cover Firefox, which instead cuts off the form of a longer file, so the gateway's 400 has the same message. Chromium does not report that an empty file has changed |
| "Saved 0 of 1" after lost replies | The summary counts unknown outcomes |
| A refusal did not name the required label | The gateway adds it from the request's labels alone. In the client's check, the message would have shown whether a hidden version exists. A walled caller gets no granted label, which could name a hidden matter |
| A hold showed only after a delete | A get has the header `Sealdex-Hold` for writers, who learned it from a refusal before. A field in the body would change under one `ETag`. A hold on another member of a container still shows only in the refusal, because finding it takes a search |
| "Link" did nothing visible, and a hit in a new tab asked for a sign-in | It copies. A hit's link names its page, which hands over the credential on a `BroadcastChannel`. `localStorage` would have outlasted the tab |
| A delete had no confirmation, and Back showed an error | A notice, and the history's views drop the document |
| No hint for undated hits or `year:2005-2010`, and field names for `NOT escrow` | Hints, and orders by numeric labels |
| 80 px of text on a phone in landscape | A full-screen reader with a title of two lines |
