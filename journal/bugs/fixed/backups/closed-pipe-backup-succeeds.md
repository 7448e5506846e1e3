# `backup -` and `export` exited with 0 when their reader had exited

Found by a model tester: exit status 0 after 100,000 of 4,000,000 bytes.

**Cause.** A closed standard output ended every command quietly, which suits `search | head`.

**Fix.** It is an error for a backup and for both exports.

**Test.** `backup_and_export_fail_if_their_reader_has_exited`.
