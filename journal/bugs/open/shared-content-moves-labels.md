# A file that is edited in place gives its labels to another with its former content

Found by a model tester.

**How it shows.** `beta.txt` says "no open tasks" and is edited. On the same day, `acme.txt` is edited to say that. It gets the labels of
`beta.txt`, which can grant access, and `add --sync` exits with 0.

**Cause.** `find_guesses` in `sync/matching.rs` takes the pair for proven, because a copy followed by a truncation looks the same. The same
happened to a mailbox with all former messages of another. That is now proven only beside the original, and under a name that contains its
stem.

**Test.** `tests/known_bugs/test_moved_rules.py`, marked as expected to fail.
