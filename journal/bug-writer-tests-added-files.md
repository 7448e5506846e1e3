# A writer behind a wall can test whether `add` stored a guessed path or content

Found by a model review. **This is still open.**

**How it shows.** The writer's `add --dry-run` fails exactly for a file with the bytes or the path of a walled one.
`/v1/added-files/find` tells the same, and also returns the hashes of that file's content and labels, against which further
guesses can be tested.

**Cause.** `add` decides on the caller's machine, from fingerprints that every writer may look up.

**Why the test cannot pass.** `add` must refuse a restricted caller's copy of a walled file, and store other files. That refusal
is itself the answer to the guess. Hiding the fingerprints, as for [file names](bug-walled-writer-tests-file-names.md), would
store the copy outside its wall, which is worse. Only the further hashes could be hidden, by moving all checks into the gateway,
which has not been tried.

**Test.** `test_writer_behind_a_wall_cannot_test_the_content_of_a_walled_file` in `tests/known_bugs/test_command_line.py`, marked
as expected to fail.
