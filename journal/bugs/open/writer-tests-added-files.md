# A writer behind a wall can test whether `add` stored a guessed path or content

Found by a model review. **This is still open, and has no fix.**

**How it shows.** The writer's `add` fails exactly for a file with the bytes or the path of a walled one. Each guess takes an upload, which the audit log records.
A dry run and the lookups of entries show only what the writer may read.

**Why the test of a guess has no fix.** A restricted writer adds a file with the bytes `B` to an open directory.

| History | What `add` must do |
|---|---|
| `B` is a copy of a walled file | keep it from those outside the wall, including this writer |
| No document has `B` | store it, so that the writer finds it |

The writer can search for the file, so it sees which has happened, whatever the exit status and wherever the check runs. A guess is the same request as a copy. The same holds for a
path. Making the outcomes equal means either to store walled bytes outside their wall, or to refuse every file of every restricted writer, which is every writer that a wall applies to.

**Test.** `test_writer_behind_a_wall_cannot_test_the_content_of_a_walled_file` in `tests/known_bugs/test_command_line.py` is marked as expected to fail.
