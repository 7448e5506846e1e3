# `verify` accepts another server's `log/identity`

Found by a model tester.

**How it shows.** That file is copied from another server to a running one. `verify` and `status --check` pass, and the server
cannot restart.

**Cause.** `check_files` in `log/integrity.rs` discards the result of `read_identity`.

**Fix.** The check compares the file with the running identity, and the existing repair rewrites it.

**Test.** `test_identity_of_another_server_is_reported_or_repaired` in `tests/known_bugs/test_storage.py`.
