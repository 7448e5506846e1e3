# A cover sheet with `To:` hides the fields of its message

Found by a model review. **This is still open.**

**How it shows.** In a text, a cover sheet with `From:`, `To:` or `Cc:` precedes a stored message. `from:` misses that message, and the file has no warning.

**Cause.** `find_message_headers` takes such a sheet for [a message of its own](bug-cover-sheet-line-hides-message-fields.md), such as a memo, and the later headers for its body.

**Fix to try.** Give the warning of an ambiguous quotation when stored headers begin a later page. No fix was built.

**Test.** `test_message_after_an_addressed_cover_sheet_has_its_sender` in `tests/known_bugs/test_files.py`, marked as expected to fail.
