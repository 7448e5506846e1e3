# DOCX displays text that is not in a text run

Found by a model tester. **This is still open.**

**How it shows.** The text of a MACROBUTTON field, a Symbol-font letter (`50 μg` is indexed as `50 g`), and a content control
whose bound value differs from its stored text. LibreOffice displays all three.

**Cause.** `office/xml.rs` skips field instructions and does not map the Symbol font, and `office/package.rs` skips the bound
data. RTF drops MACROBUTTON too.

**Fix to try.** Read the field argument, map the Symbol font, and resolve bindings.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
