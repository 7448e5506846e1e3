# One server could make a gateway advise deleting the evidence of rollbacks

Found by a model tester.

**How it showed.** A server changed the first byte of a deposited head. A gateway then logged that the log lacked an index, and advised deleting `heads` on all
servers. It logged that once for each process, so a real rollback would not have been logged later. By reading, a `heads` file of another cluster that has rotated its key had the same effect.

**Cause.** That byte names the key epoch. A deposit of an unknown epoch may follow a rotation that the log has lost, so it stops deletions. It was reported as proof, although nothing authenticates it.

**Fix.** Only a deposit that an installed key authenticates, in any epoch, gives `log_diverged` and that advice. Another one of an unknown epoch still stops deletions on its server, with
an error that names the server. Each kind is logged once for each server, and again if it ends and recurs.

**Tests.** `crates/sealdex-client/src/tests/lying_log/deposits.rs`. They check the errors; the log lines have no test.
