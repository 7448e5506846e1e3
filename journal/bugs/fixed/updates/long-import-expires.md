# A long import expired on a busy cluster

Found by a model tester. The bulk import's fault came from the fix for [retries that applied twice](bulk-import-retry-applies-twice.md).

**How it showed.** An import or restore with an `Idempotency-Key` failed halfway with 504, "the first attempt is older than the deduplication window", without any fault.
It took 262,144 commands of other users between two publications, which is 5.5 minutes at 800 updates a second.

**Cause.** An attempt stays valid by looking for its request ID every second. Before each publication, the import derived the attempt of its first batch anew, and that one had not been looking.
An import in batches likewise derived each batch's attempt only once that batch's lines had arrived.

**Fix.** Batches have no attempts of their own any more: they are [steps of the request](long-batch-import-retry-restores-first-line.md), whose attempt exists throughout.

**Test.** `keyed_imports_outlast_the_deduplication_window`.
