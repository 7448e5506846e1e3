# A swap of two names whose upload fails leaves one content without a document

Found by a model review. **This is still open.**

**How it shows.** One of the two uploads succeeds and the other fails, as by a network error. `add` reports the failure. Until a
later command stores that file, its bytes are only on the drive.

**Cause.** Each upload replaces the only document of the other's bytes, and the API has no atomic update of two files.

**What was tried.** `add` [checks the refusals and holds of a cycle](bug-swap-with-held-file-loses-document.md) before it starts,
so only a passing fault remains. No order of single puts avoids it, and putting the first document back needs the connection that
has just failed.

**Test.** `test_swap_whose_upload_fails_keeps_both_contents` in `tests/known_bugs/test_command_line.py`, marked as expected to
fail.
