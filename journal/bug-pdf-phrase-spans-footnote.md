# PDF phrase spans the body and a footnote

Found by a model tester. **This is still open.**

**How it shows.** The last words of the body and the first of an unnumbered or continued footnote match as a phrase.

**Cause.** `pdf/flow.rs` puts no separator before the footnotes that it recognizes.

**Fix to try.** Separate them in the first reading too.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
