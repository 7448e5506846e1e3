# `rotate-key` waits without end while one server has a full disk

Found by a model review.

**How it shows.** The rotation never finishes, and only the gateways' logs name the cause.

**Cause.** Its end needs a purge on every running server, and that one cannot write its snapshot (`indexer/compact.rs`).

**Fix.** After 10 s the rotation treats a server that fails the purge like one that is down: the log orders it to purge, which it does once it can write, and the gateway logs a warning.
Failing the command was rejected, because one faulty server could then still prevent every rotation. `compact` keeps failing, and names the server.

**Cost.** That server keeps ciphertext under the old key until it has recovered, as one that is down does.

**Test.** `test_rotate_key_ends_while_a_server_has_a_full_disk` in `tests/known_bugs/test_purge.py`.
