# A file that is edited in place gives its labels to another with its former content

Found by a model tester. **This is still open.** The previous release had only the second case.

**How it shows.** Both files are unrelated, and `add --sync` exits with 0. Labels grant access.

- Ann's mailbox has one message, which Bob also got, and she removes it. Bob's mailbox is new or was empty. It gets her container's labels, on all his messages.
- `beta.txt` says "no open tasks" and is edited. On the same day, `acme.txt` is edited to say that. It gets the labels of `beta.txt`, and keeps them through later edits.

**Cause.** `find_guesses` in `sync/matching.rs` takes both pairs for proven, because a copy followed by a truncation looks the same. So `check_guessed_labels` does not run.

**Test.** `tests/known_bugs/test_moved_rules.py`, marked as expected to fail.
