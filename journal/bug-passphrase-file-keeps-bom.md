# A byte order mark becomes part of the passphrase

Found by a model tester. **This is still open.**

**How it shows.** A key is protected with a `SEALDEX_PASSPHRASE_FILE` that begins with that mark. The visible passphrase is then
refused as wrong.

**Cause.** `read_passphrase` keeps the mark. `read_api_key` does too.

**Fix to try.** Strip it, and try the former reading for existing keys.

**Test.** `test_byte_order_mark_is_no_part_of_the_passphrase` in `tests/known_bugs/test_backups.py`, marked as expected to fail.
