# A read without a leader fails if a follower was catching up

Found by CI.

**How it shows.** `search_needs_no_leader_while_only_a_minority_has_applied_a_commit` in `sealdex-client` gets an error from a search
after the servers begin to refuse synchronization. It failed in 15 of 2,526 runs with 48 or 72 copies at once on a busy machine.
The rate at b6d62bf, which has the same test, was not measured.

**Cause.** A follower is not caught up between learning of a commit and applying it. A barrier without a leader kept such a witness
and never asked that server again, so the read failed although a majority was current a moment later.

**Fix.** `needs_witness` asks such a server again at each timeout. The test is unchanged.

**Wrong guess.** That the writer had committed after the last synchronization of the reader, and that the test needed a better setup.
In 14 of 500 runs under overload the failure printed the indexes: the reader was level with both honest servers each time.

**Test.** `read_without_a_leader_asks_again_when_the_servers_were_catching_up` in `crates/sealdex-client/src/tests/lying_log/leader.rs`.
