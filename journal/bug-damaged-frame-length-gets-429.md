# A damaged backup gets 429 instead of 400

Found by a model tester. **This is still open.**

**How it shows.** A high bit of a frame's length is flipped in a backup that exceeds the user's share of memory. After 30 s the
restore gets 429, which clients retry.

**Cause.** `read_entries` in `backup_format.rs` buffers up to a length that is not authenticated.

**Fix to try.** Authenticate the length, or answer 400 if it exceeds the share.

**Test.** `test_backup_with_damaged_frame_length_gets_400` in `tests/known_bugs/test_backups.py`, marked as expected to fail.
