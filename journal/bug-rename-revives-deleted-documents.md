# Renaming a directory brings back its deleted documents

Found by a model tester. **This is still open.**

**How it shows.** The next `add --sync` stores the unchanged files again under their new paths, without a warning.

**Cause.** `add` looks for a deleted document only by the file's path.

**Fix to try.** Skip a file whose bytes came from a vanished path without a document.

**Test.** `test_sync_keeps_a_document_deleted_after_its_directory_is_renamed` in `tests/known_bugs/test_command_line.py`, marked
as expected to fail.
