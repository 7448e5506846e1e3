# Words that differ only after 256 bytes match each other

Found by a model review. **This is still open.**

**How it shows.** A search for such a word returns documents with another suffix.

**Cause.** The analyzer cuts each word at the limit of a keyword.

**Fix to try.** Replace the end of a long word by a hash of the whole word.

**Test.** `test_text_matches_like_its_control` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
