# The test of a search without a leader fails intermittently

Found by CI. **This is still open.**

**How it shows.** `search_needs_no_leader_while_only_a_minority_has_applied_a_commit` in `sealdex-client` gets an error from a search
after the servers begin to refuse synchronization. It failed in 15 of 2,526 runs with 48 or 72 copies at once on a busy machine.
The rate at b6d62bf, which has the same test, was not measured.

**Guess, not confirmed.** The writer commits in the background after the reader's last synchronization, so that a majority is ahead
of the reader and the error is correct. A fault of the product is not ruled out.

**Fix to try.** Drop the writer first, synchronize the reader until its index is stable, and wait for all servers.
