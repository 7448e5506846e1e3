# The command for a moved drive refused other clients' files

Found by a model tester.

**How it showed.** With a hold on one client, adding a moved drive failed for every other client's `engagement.txt`, and advised
the held client's label.

**Cause.** Every document outside the given directories with the file's name and a missing file counted as its former document.

**Fix.** A name is no evidence if the file's own bytes identify its former document, or if the other document's bytes are in the
command. Identical files of several clients had the same fault: each is now paired by the end of its path, provided that some file
gets the labels of each other document.

The extended model then found a similar refusal: the name of an existing walled file behind a link was recorded with a spelling that
its document did not have, so it counted as vanished. The document's own source is now recorded (`lose_mount` in the model).

**Test.** `moved_drive_keeps_each_client_of_files_with_one_name` in `crates/sealdex/tests/cli/sync_walls.rs`.
