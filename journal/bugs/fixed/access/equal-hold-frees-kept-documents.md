# A restore beside an equal hold freed the documents that were kept under the backup's hold

Found by a model tester.

Reindexing had [kept a file](reindexing-takes-documents-out-of-holds.md) under `client:acme NOT word`. An admin placed the same hold in a new cluster and restored.
The file could be deleted.

**Cause.** The restore skipped the backup's hold as present, but a kept record names that hold's ID.

**Fix.** An earlier release's hold that depends on the analysis is added as `NAME (restored)` unless the cluster's hold has the same ID.

**Test.** `hold_with_the_same_name_and_query_does_not_replace_that_of_a_released_backup`.
