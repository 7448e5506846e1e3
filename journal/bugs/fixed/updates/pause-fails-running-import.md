# A pause of 3 s fails a running import

Found by a model tester, in the fix of `journal/bugs/fixed/updates/import-revives-deleted-document.md`. No release has it.

**How it showed.** An importing gateway is paused or cut off for 3 to 4 s, while another one takes large batches and seals them.
The import then got 503, "object ... is not in the catalog", at its next publication.

**Cause.** An import reads every update to find deletes. A large update is stored in an object, which its seal removes from the catalog.

**Fix.** The update feed keeps the layouts of those objects, whose files servers keep for 15 s. That alone failed beside `compact`, because a purge deletes
them at once. So a purge waits while an import that began before the last seal is running, for at most the 10 s of a session and 2 s more.
It then spares the objects that became garbage during that wait.

Pinning the objects in the import's session was rejected: they would fill the disks during a long restore, and `compact` would wait for its end.

**Cost.** During an import, `compact` and the other purges take up to 12 s longer. The import still fails, and stores nothing wrong, if it cannot read such an
object in that time, or if its gateway misses more than the 16 MiB of commands that servers keep.

**Test.** `import_reads_a_large_update_after_its_seal_and_during_a_compaction` in `tests/deletes_during_imports.rs` of `sealdex-client`. It fails without either part.
