# A walled writer stores the new files of a renamed walled directory without its label

Found by a model tester.

**How it shows.** A walled directory without a marker is renamed. Before the next unrestricted `add`, a writer behind the wall adds
it. The moved files are refused by their bytes, but a new file is stored without the label. The next `add --sync` follows the rename
and labels it.

**Cause.** The writer's command sees neither rules nor hidden entries, and the gateway checks each file by itself.

**What was considered.** Failing the whole directory after one refusal comes too late for the files that were sent first, and does
not apply to `add FILE`. Sending a sample of the neighboring files first needs a reply that says which bytes are hidden, which
lets a writer test guesses without the audit record of a refused put.

**Fix.** Each unrestricted `add` records the inode and the birth time of every rule's directory. A restricted one asks the gateway about each directory
above its files, and fails them if that is a hidden rule's directory under a name without a rule. Only someone who can see the directory knows those numbers.

**Limits.** A directory that was copied, or is on a volume without birth times, is not recognized before the next unrestricted `add --sync`.
Nor is [one without a rule of its own](../../open/moved-directory-without-own-rule.md).

**Test.** `test_writer_behind_a_wall_stores_no_new_file_of_a_renamed_walled_directory` in `tests/known_bugs/test_walled_writers.py`.
