# The command that `add` prints for an edited and moved file drops its unprotected labels

Found by a model tester.

**How it showed.** A file had the walled label `client:acme` and the label `status:final`, neither from a rule. It was edited and renamed, so `add --sync --delete` failed it,
and printed `sealdex add FILE --keyword client:acme`. That stored a document without `status:final`, and the next run deleted the former one.
The label was also lost if an editor renamed `terms.txt` to `terms.bak` and saved a new `terms.txt`, and their directory was renamed before the next run.

**Cause.** The printed command had only the protected labels. `--moved-from` was only mentioned, and in the second case with an ID that the same run renames.

**Fix.** The message first has one command for each vanished file that it may be: `--moved-from`, or all labels of that document if another file continues it. If the only evidence is that
some protected file has vanished, it names no document, and says that `--moved-from` keeps all labels.

**Test.** `test_printed_command_keeps_the_labels_of_an_edited_file` in `tests/known_bugs/test_drives.py`, for both cases.
