# An import fails if disks are replaced while it receives contents

Found by a model review. **This is still open.** It came with the [import pipeline](../../decisions/updates/import-pipeline.md) that stores contents as they arrive.

**How it shows.** While the body of an import arrives, two of three or five disks are replaced, each after the status has reported the full tolerance again. The import ends with 503,
"object ... is not durable for the current servers", and its current chunk stores nothing. Commit `53fc523b` answered 200. One replaced disk, a restart of a majority,
a new leader, added and removed servers, `compact` and a key rotation did not fail it, in one trial each.

**Cause.** `ContentUploader` adds its packs to the state after each GiB, and at the end of the chunk. Repair sees no pack before that, so the log correctly rejects one that has lost too many
holders. The contents are no longer in the spool, so the gateway cannot store them again. Nor does it repeat a failed upload of a pack: in one trial, an upload that spanned two replacements failed the import with "too few servers stored object".

**Fixes that were not built.** Listing the packs every few seconds shortens the window, but `compact` then waits for every slow import. Keeping the contents in the spool until their packs are listed
writes them to the gateway's disk.

**Test.** `test_import_continues_while_disks_are_replaced_one_at_a_time` in `tests/known_bugs/test_imports.py`, marked as expected to fail.
