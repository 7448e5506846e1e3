# A deleted file returned if it moved and the next command had other directories

Found by the seeded model test of `add` (seed 79).

**How it showed.** `add drive` stored `drive/open/a`, whose document was deleted. The file moved to `drive/closed/a`, and the next command was
`add drive/open drive/closed --sync`. It stored the file with exit status 0. So did `add drive --sync` after `add drive/open` and a rename of that
directory, and both orders after an interrupted `add`.

**Cause.** A file's origin, and the fingerprint of a pending upload, had only the hash of the directory that was given. A later command uses such a record only if it
has listed that directory, because the file's document may otherwise exist outside its listing.

**Fix.** Both are recorded once for each directory of the file's source (`add_content_origins`, `add_move_values`). A command that lists any of them would list the
document, so its absence means a delete. A file that has moved in from outside the given directories is still stored.

**Wrong guess.** The first plan recorded only the directories between the given one and the file. That misses the renamed directory, which a command for its parent
no longer finds.

**Cost.** One fingerprint of 16 bytes for each directory of a file's absolute path, in place of one, and as many while its upload is pending. There are no more
requests. Files with equal bytes share a bucket of 4 million fingerprints, so at a depth of 8 it holds about 500,000 of them. The time was not measured.

**Test.** `test_moved_file_stays_deleted_for_a_command_of_other_directories` in `tests/known_bugs/test_command_line.py`.
