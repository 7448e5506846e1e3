# `rotate-key` waits without end while one server has a full disk

Found by a model review. **This is still open.**

**How it shows.** The rotation never finishes, and only the gateways' logs name the cause.

**Cause.** Its end needs a purge on every running server, and that one cannot write its snapshot (`indexer/compact.rs`).

**Fix to try.** Name the server in the status and fail the command, or treat it as down.

**Test.** `test_rotate_key_ends_while_a_server_has_a_full_disk` in `tests/known_bugs/test_purge.py`, marked as expected to fail.
