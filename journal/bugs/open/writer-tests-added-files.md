# A writer behind a wall can test whether `add` stored a guessed path or content

Found by a model review. **The test of a guess is still open, and has no fix. The leak of other labels is fixed.**

**How it shows.** The writer's `add --dry-run` fails exactly for a file with the bytes or the path of a walled one.
`/v1/added-files/find` tells the same. It also returned the hashes of all labels of that file or directory, against which names of matters could be tested.

**Cause.** `add` decides on the caller's machine, from fingerprints that every writer may look up.

**Fix of the labels.** Each key with label hashes also has a marker. For a restricted caller, the gateway returns only the walled and held labels of such a key, which are all that
the checks use, and ignores a removal of the marker. That costs one fingerprint for each such key. Keys that the third release wrote get it when `add` next sees their file.

**Why the test of a guess has no fix.** A restricted writer adds a file with the bytes `B` to an open directory.

| History | What `add` must do |
|---|---|
| `B` is a copy of a walled file | keep it from those outside the wall, including this writer |
| No document has `B` | store it, so that the writer finds it |

The writer can search for the file, so it sees which has happened, whatever the exit status and wherever the check runs. A guess is the same request as a copy. The same holds for a
path. Making the outcomes equal means either to store walled bytes outside their wall, or to refuse every file of every restricted writer, which is every writer that a wall applies to.
The remaining fingerprints allow only such tests, though faster than `add` and without a request for each guess: of a content, a path, a time, or a walled or held label.

**Test.** `test_writer_behind_a_wall_finds_only_the_walled_labels_of_a_guessed_path` in `tests/known_bugs/test_command_line.py`.
`test_writer_behind_a_wall_cannot_test_the_content_of_a_walled_file` is marked as expected to fail.
