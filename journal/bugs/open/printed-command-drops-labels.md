# The command that `add` prints for an edited and moved file drops its unprotected labels

Found by a model tester. **This is still open.**

**How it shows.** A file has the walled label `client:acme` and the label `status:final`, neither from a rule. It is edited and renamed, so `add --sync --delete` fails it,
and prints `sealdex add FILE --keyword client:acme`. That command stores a document without `status:final`, and the next run deletes the former one.

The label is also lost if an editor renames `terms.txt` to `terms.bak` and saves a new `terms.txt`, and their directory is renamed before the next run.
The document moves to `terms.bak` with both labels, and `terms.txt` gets only the walled one.

**Cause.** The printed command has only the protected labels (`sync/labels.rs`). `--moved-from`, which keeps all of them, is only mentioned before it, and in the second case
with an ID that the same run renames to `terms.bak`.

**A possible fix.** Print the command with `--moved-from` first. If the former document has another successor, print all of its labels.

**Test.** `test_printed_command_keeps_the_labels_of_an_edited_file` in `tests/known_bugs/test_drives.py`, for both cases.
