# A damaged backup gets 429 instead of 400

Found by a model tester.

**How it shows.** A high bit of a frame's length is flipped in a backup that exceeds the user's share of memory. After 30 s the
restore gets 429, which clients retry.

**Cause.** `read_entries` in `backup_format.rs` buffers up to a length that is not authenticated.

**Fix.** Every release pads its messages to one of 8 lengths in each power of two, so a length with a flipped high bit is none of them. The reader
checks that before it buffers a frame above a third of the caller's memory. Authenticating the length would not help existing backups.

**Test.** `test_backup_with_damaged_frame_length_gets_400` in `tests/known_bugs/test_backups.py`.
