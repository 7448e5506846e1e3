# DOCX clause is indexed with another number than Word displays

Found by a model tester. **This is still open.**

**How it shows.** After the tracked deletion of a numbered clause, the later clauses are indexed only with their old numbers. A
level with `lvlRestart` 0 is restarted. The expected numbers follow ECMA-376 and a public report on Word; Word was not run, and
LibreOffice ignores `lvlRestart`.

**Cause.** `office/xml.rs` counts a paragraph whose mark is deleted; `office/numbering.rs` always restarts.

**Fix to try.** Keep a counter for each reading, and read `lvlRestart`.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
