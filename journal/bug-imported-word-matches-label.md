# A word of an imported file can match a label

Found by a model tester. **This is still open.**

**How it shows.** An import line has `client:acme` in `file.words`. The query `client:acme` then finds a document without that
label.

**Cause.** Imported words become terms without a check of their form.

**Fix to try.** Refuse a word that has the form of a label.

**Test.** `test_word_of_an_imported_file_matches_no_label` in `tests/known_bugs/test_imports.py`, marked as expected to fail.
