# The release of a hold makes a running import drop a document

Found by a model tester, in the fix of `journal/bugs/fixed/updates/import-revives-deleted-document.md`. No release has it.

**How it showed.** A hold covers the imported version of a document, but not the stored one. That is deleted during the import, and the hold is released.
The import succeeded without the document, although a delete that followed it would have got 409.

**Cause.** The import tested the holds at its publication, and not those at the delete.

**Fix.** The update feed passes each update with the holds' setting at its index, and a version is omitted only if neither table covers it.
Reading the holds when the import polls its backlog would not do, because one sync can apply the delete and the release.

**Cost.** An import keeps each table of holds under which it saw a delete. It fails if its gateway fetches a whole state with both other holds and new updates.

**Test.** `delete_is_judged_by_the_holds_at_its_index` in `tests/deletes_during_imports.rs` of `sealdex-client`.
