# A walled writer reads a new file of a moved walled directory that has no rule of its own

A model tester found this in [the fix for a rule's own directory](../fixed/drives/walled-writer-adds-to-renamed-directory.md). `c8abd800` has it too.

**Symptom.** A directory has its walled label from `--path-labels`, or from the rule of a directory above it. It moves out of that rule's
directory, and gains a file. A writer behind the wall adds the drive, which stores that file without the label, and can then read it.
That lasts until the next unrestricted `add --sync`.

The tester saw the same once each for a rule's own directory: when the new path had a stale `--public` rule, and when the old path
was created again before an unrestricted `add`. These two have no test.

**Cause.** Only a rule's own directory has a recorded inode and birth time, so the gateway recognizes no other.

**No fix was tried.** Recording every directory that a rule gives a protected label would cost an entry for each.

**Test.** `test_writer_behind_a_wall_stores_no_new_file_of_a_moved_directory_without_a_rule` in
`tests/known_bugs/test_walled_writers.py`, marked as expected to fail.
