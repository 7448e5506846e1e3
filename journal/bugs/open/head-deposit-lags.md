# A gateway without a head can delete the files of the newest updates

Found by a model review. **It has no fix within the availability promise.**

**How it shows.** In a test with edited replies, all servers show an old prefix of the log to a gateway without a head, the writer
of the last updates has vanished, and that gateway collects their files as garbage.

**Cause.** Heads are deposited on the servers up to 2 s late, and reach the disk up to 5 s later (`log/head_exchange.rs`,
`servers/garbage.rs`). Only a deposit proves that the log is longer.

**Why.** A server deletes only what is garbage in its own state, so it must follow a fork that a majority has confirmed. One that has applied the
update [now refuses that fork](../fixed/log/rollback-without-witness.md). What remains is a holder that was cut off between its upload and the commit, beside a
liar. It [cannot tell](stale-read-without-head-exchange.md) that run from one in which the writer crashed before its commit, and the
file is garbage. A deposit before each acknowledgment would have to reach every holder, so one failed server would stop updates.

**Wrong guess.** That the loss needs a lying majority, which could destroy the files anyway. One liar and one lagging holder of three suffice.

**Test.** `gateway_without_a_head_deletes_no_file_whose_writer_vanished_before_its_deposit` in `crates/sealdex-client/src/tests/lying_log/forks.rs`, marked `should_panic`.
