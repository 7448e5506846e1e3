# A restricted writer stores a walled file that was moved and edited

Found by a model review.

**How it showed.** A walled file is edited and moved out of its directory under the same name. `add` of its new directory by a
caller with a restriction stores it without the label. A caller without one gets a refusal.

**Cause.** The name is the only evidence left, and a refusal by name [told that caller which names walled files
have](walled-writer-tests-file-names.md).

**Fix.** [The file's inode](walled-file-leaves-no-evidence.md) is evidence for every caller. Its hash includes the birth time
in nanoseconds, so it cannot be guessed like a name.

**Wrong guess.** We had thought that the name was the only evidence left.

**Test.** `test_restricted_writer_stores_no_moved_and_edited_walled_file` in `tests/known_bugs/test_command_line.py`.
