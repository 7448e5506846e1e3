# A terminated export leaves plaintext in a hidden file

Found by a model tester. **This is still open.**

**How it shows.** After SIGTERM or SIGHUP, a `.tmp` file with the decrypted documents stays in the output directory, with mode
0600.

**Cause.** `client/download.rs` handles only Ctrl-C.

**Fix to try.** Handle those signals alike.

**Test.** `test_terminated_export_leaves_no_file` in `tests/known_bugs/test_backups.py`, marked as expected to fail, not
strictly, since timing decides.
