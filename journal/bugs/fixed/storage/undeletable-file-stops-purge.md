# One file that a server could not unlink stopped its purge, and every key rotation

Found by a model tester.

**How it showed.** That server kept 3 to 11 of its 12 other fragments, had no `fault`, and `rotate-key` never finished.

**Cause.** The deletion stopped at its first error, and the gateway's purge returned that error instead of deferring one server.

**Fix.** A server continues after a failed deletion, and reports the file as a fault. Every error of one server defers only that server.

**Test.** `undeletable_file_stops_no_other_deletion_and_is_a_fault` in `crates/sealdex-client/src/tests/collection.rs`.
