# Concurrent updates of one document without a key timed out

**Found by** a model tester. Of 800 concurrent puts of one ID, three quarters got 503 after 21 to 42 s.

**Cause.** Every update without a key is guarded. Each round of n writers logged n commands, and one of them applied.

**Fix.** After its first refusal, an update of one document waits in a queue of its client. Updates that meet no conflict never take that lock.
At first an update also backed off after it had got its turn, and the 800 puts still took 26 to 44 s in a debug build.

**Cost.** The queued updates commit one after another, so they are slower than puts with a key, which need no guard.

**Test.** `concurrent_puts_of_one_document_log_a_bounded_number_of_commands`.
