# A stored text that looks like a file was displayed without some of its lines

Found by a model tester.

**How it showed.** For a text that begins with `BEGIN:VCARD` or `{\rtf`, `/text`, `get_text` and the page showed only what
that format's parser yields, and set no flag. The index was right.

**Cause.** `routes/text.rs` detected a file format in a document that was stored as `text`.

**Fix.** Such a document is returned as it is, without a parser.

**Test.** `test_stored_text_is_displayed_whole` in `tests/known_bugs/test_clients.py`.
