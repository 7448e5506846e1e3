# Rejections after a lost reply

## Problem

`object_written_before_the_cluster_grew_cannot_commit` failed once on a busy machine, at its last assertion, and the message was lost.
With 32 copies of the test on two cores, one of 1,126 runs failed there with `OutcomeUnknown("the command was rejected:
object … is not durable")`, as did one run of an earlier trial.

A first attempt had ended without a definite answer, and the retry was rejected. Servers do not remember rejected commands,
so the client could not exclude that the delayed first attempt would still apply. That was safe, but a user got 504 for an update
that the gateway could have repeated.

## Options

| Option | Result |
|---|---|
| Treat "not durable" as definite | Unsafe: the cluster can shrink before the delayed attempt arrives |
| Remember rejections in the deduplication window | Not built: a writer reuses its request ID for the corrected command |
| **Close the upload's session, and ask again** | Chosen. The answer is the first attempt's index or "session closed", and a closed session rejects every later attempt |

Other updates that share the session are rejected and upload again, as they do during a compaction. A test with a scripted leader covers the outcomes.

## Result

That message did not recur in 1,127 runs under the same load, which alone proves little at such a rate. That load
also fails 15% to 17% of the runs with and without the change, mostly because the starting cluster elects no leader before the client's timeout.
With 4 copies on two cores, 2,890 of 2,892 runs passed. In the other two, a server's port was taken before it could listen.
