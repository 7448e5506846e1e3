# Old disks form a second cluster after a membership change

Found by a model tester.

## Symptom

A cluster grew from 1 server to 3, or from 3 to 7. The founders, by then a minority, returned with disks from before the growth, elected a leader and never rejoined. A gateway with an empty directory followed either leader, so it served deleted documents and acknowledged puts into the second log. Removed servers with old disks did the same.

## Cause

A starting server judged its log by the configuration in that log, and refused the certificates of servers that it did not know. A gateway took the quorum from the state that the leader showed it.

## Fix

- A server admits a higher number than any it knows, for announcements only, and verifies its log again on each. Without a leader it listens for 1 s first.
- A log that lacks a server's addition and has continued beyond it is stale (`log_summary.rs`). A log that merely lacks it may vote, but does not campaign.
- Before its first state, a client asks every server (`survey.rs`), and refuses a state that lacks a deposited head or a later membership.
- Each start of a gateway has its own deposit, so an old `head` no longer replaces a later one and lets live files be deleted.

Rejected: admitting the unknown leader's Raft calls. The second log's write count can pass the peers' evidence, and the leader would then truncate applied entries. Comparing chain digests fails after a gateway has removed a forged command. Refusing every state that lacks any server's head lets a removed server's second log block all gateways.

Wrong guess: I returned deposits only with a nonempty list of garbage, to save traffic. `gateway_without_a_head_deletes_no_live_file_after_a_rollback` failed, and I reverted it. That test and the fork test now make their lying server hide its deposits, since otherwise their second gateway does not start. Their assertions are unchanged.

A second model tester found that a server without a leader announced itself only every 2 s, which the 1 s of listening can miss. It now does so every 250 ms, as a leader does. It also found that one lying member could stop every gateway's start by describing a later membership. That now takes two servers, or one with a new number.

Cost: a restart of a whole cluster takes 1 s longer, and a client's start waits up to 1 s for a silent seed. The protocol version is 9.

Not covered: a fork whose later members all have lower numbers than an earlier one is found only by write counts and by gateways.

## Test

`grown_clusters.rs` and `rollback_evidence.rs` in the client's tests.
