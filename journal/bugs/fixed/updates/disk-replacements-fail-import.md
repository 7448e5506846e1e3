# An import failed if disks were replaced while it received contents

Found by a model review. It came with the [import pipeline](../../../decisions/updates/import-pipeline.md) that stores contents as they arrive, and was in no release.

**How it showed.** While the body of an import arrived, two of three or five disks were replaced, each after the status had reported the full tolerance again. The import ended with 503,
"object ... is not durable for the current servers", and its current chunk stored nothing.

**Cause.** `ContentUploader` added its packs to the state after each GiB. Repair sees no pack before that, so the log correctly rejected one that had lost too many
holders. The contents were no longer in memory, so the gateway could not store them again. Nor did it repeat a failed upload.

**Fix.** The input is divided into windows of at most 40 MiB. A task uploads a window's contents and adds their packs to the state at once. It holds them until then, and makes up to three
attempts, each under new addresses. Only then do the window's records get their addresses and go to the spool. So no record refers to a pack that repair does not know.

The same task shuffles the contents. They were in the order of the input, so a later get showed servers the line of its document. It now shows the window.

**Cost.** `compact` waits for an import that has stored its first window, instead of its first GiB. Listing packs only when a server fails would avoid that, but races with the status
that tells an operator to replace the next disk. The packs of texts have about 16 MiB instead of 32.

**Tests.** `test_import_continues_while_disks_are_replaced_one_at_a_time` in `tests/known_bugs/test_imports.py`, and `addresses_of_imported_contents_do_not_follow_the_input` in `sealdex-client`.
No test forces the second attempt of an upload.
