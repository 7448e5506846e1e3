# A file that is edited in place gives its labels to another with its former content

Found by a model tester.

**How it shows.** `beta.txt` says "no open tasks" and is edited. On the same day, `acme.txt` is edited to say that. It gets the labels of
`beta.txt`, which can grant access, and `add --sync` exits with 0.

**Cause.** `find_guesses` in `sync/matching.rs` takes the pair for proven, because a copy followed by a truncation looks the same. The same
happened to a mailbox with all former messages of another. That is now proven only beside the original, and under a name that contains its
stem.

**Fix.** The former bytes of a file that is still at its path prove nothing, unless the other file has their modification time or is named like a backup.
It fails if it would get a label that a plain copy would lack.

**Test.** `tests/known_bugs/test_moved_rules.py`, and `edit_to_former_content` in the planner's model.
