# PDF gets no date or a wrong date without a warning

Found by a model tester. **This is still open.**

**How it shows.** A creation date without `D:` or only in XMP (PDF 2.0) gives no date. `D:2031-03-04` gives 1 January. ISO and
written dates are lost too.

**Cause.** `pdf/objects.rs` uses hayro, which returns nothing without `D:` and substitutes 1 for an unreadable month or day.

**Fix to try.** Parse the raw string with a fallback to `add_written_date`, then XMP.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
