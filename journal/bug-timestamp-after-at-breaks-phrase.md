# A transcript's timestamp after `at` breaks a phrase

Found by a model review. **This is still open.**

**How it shows.** If every timestamp of a text or a page follows a word such as `at`, and no two are on adjacent lines, phrases across them are missed without a warning.

**Cause.** Those times look spoken, so `line_numbers.rs` adds no reading without them.

**Fix to try.** Always add that reading. A phrase would then also match across a time that was spoken. No fix was built.

**Test.** `test_phrase_continues_after_the_only_timestamp` in `tests/known_bugs/test_files.py`, marked as expected to fail.
