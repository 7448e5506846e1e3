# Shift-JIS, GBK and Windows-1251 text was also indexed as UTF-8

Found by a model tester.

**How it showed.** The text of such a file nearly doubled, and one with 40 MB lost its end.

**Cause.** One byte pair that was valid UTF-8 by chance added the reading of a whole chunk as damaged UTF-8.

**Fix.** That reading is added if the invalid bytes exceed the valid characters by at most 32. Otherwise it has only the
lines that are mostly UTF-8, or, in a single-byte encoding, that have such a word.

**Test.** `legacy_text_is_not_also_indexed_as_utf8` in `crates/sealdex-extract/tests/extract/markup_readings.rs`.
