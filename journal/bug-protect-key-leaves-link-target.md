# `protect-key` leaves the plaintext key behind a symbolic link

Found by a model tester. **This is still open.**

**How it shows.** The link becomes an encrypted file, and its target keeps the plaintext key, with exit status 0.

**Cause.** The command renames its output over the given path.

**Fix to try.** Canonicalize the path, as `backup` does.

**Test.** `test_protect_key_encrypts_the_target_of_a_link` in `tests/known_bugs/test_backups.py`, marked as expected to fail.
