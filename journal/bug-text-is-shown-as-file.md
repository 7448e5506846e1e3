# A stored text that looks like a file is displayed without some of its lines

Found by a model tester. **This is still open.**

**How it shows.** For a text that begins with `BEGIN:VCARD` or `{\rtf`, `/text`, `get_text` and the page show only what that
format's parser yields, and set no flag. The index is right. A text that looked like mail also lost lines, until guessed formats
began to keep their plain reading.

**Cause.** `routes/text.rs` detects a file format in a document that was stored as `text`.

**Fix to try.** Return such a document as it is.

**Test.** `test_stored_text_is_displayed_whole` in `tests/known_bugs/test_clients.py`, marked as expected to fail.
