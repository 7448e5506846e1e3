# A change by query gets 504 although it has applied

Found by a model tester.

**How it showed.** `update-by-query` on a record above 128 MiB changed all its documents and then returned 504, in 2 of 2 runs.

**Cause.** The request ends with a command that stops its other attempts. Its own batch had filled the tail, and unlike a batch, that command did not wait for the seal.
Any change whose last batch filled the tail had this fault.

**Fix.** The command uses the [reserve](../resources/one-writer-fills-the-tail.md) of the tail. If the user's share is spent, it waits for the seal as the batches do.

**Tests.** `change_by_query_that_fills_the_tail_succeeds` and `change_by_query_without_a_share_of_the_reserve_waits_for_the_seal` in `sealdex-client`.
