# Renumbering over 1,000 files fails them all

Found by a model tester.

**How it showed.** Every `add --sync` failed in the same way.

**Cause.** A chain of moves was one request, and the gateway takes 1,000 operations.

**Fix.** A longer chain is sent in parts, from its end. The first document of a long cycle gets a temporary ID.

**Test.** `chain_and_cycle_of_more_moves_than_one_request_takes_keep_their_documents` in
`crates/sealdex/tests/cli/sync_presence.rs`.
