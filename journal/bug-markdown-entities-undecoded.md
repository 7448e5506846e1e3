# Entity in Markdown is not decoded

Found by a model tester. **This is still open.**

**How it shows.** `force&nbsp;majeure` and `Lumi&#232;re` in Markdown. docs/files.md says "with escapes decoded".

**Cause.** `format.rs` reads Markdown as plain text.

**Fix to try.** Add a reading with decoded entities.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
