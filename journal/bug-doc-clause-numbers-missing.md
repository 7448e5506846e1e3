# Clause numbers of a DOC are missing without a warning

Found by a model tester. **This is still open.**

**How it shows.** A DOC with automatic numbers and clauses of over 100 words, or with numbered headings. docs/files.md says that
the list numbers of a DOC get a warning. They are neither indexed nor reported.

**Cause.** `office/document.rs` warns only if there is more than one list item for 100 words, and counts only `Element::List`.

**Fix to try.** Compute the numbers from the list tables, or always warn.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
