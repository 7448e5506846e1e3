# Failed gateways delay all writers, and the delays add up

Found by a model review.

**How it shows.** When a gateway dies while it publishes an import, conditional updates wait for about 3 s. Successive failures
gave waits of 36 and 42 s in fault campaigns.

**Cause.** Each new leader restarts the timer of the dead gateway's session (`log/leader/timeouts.rs`). With terms of 2 s, it was still open
after 15 of them. The campaigns' records are gone, so it is not certain that they had this schedule. A wrong guess was that the sessions
of several dead gateways expire in turn: their timers run at once.

**Fix.** A session that requests wait for also expires once any other has been renewed five times since its own last renewal. That count is in
the log, so it continues across elections, and stands still while nobody can renew. Carrying the time over instead would close every
such session after an election of 3 s. Closing a session early is always safe: its owner's commit is rejected.

**Test.** `elections_do_not_prolong_the_publication_of_a_dead_gateway` in `crates/sealdex-client/src/tests/import_recovery.rs`.
