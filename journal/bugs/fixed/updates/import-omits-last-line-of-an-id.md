# An import loses the last line of an ID that is deleted meanwhile

Found by a model tester, in the fix of `journal/bugs/fixed/updates/import-revives-deleted-document.md`. No release has it.

**How it showed.** An import has the lines `draft` and `final` for one ID, and a conditional delete removes the stored version meanwhile.
If the delete found `draft` and both lines were in one batch, the document did not exist afterwards. If it found `final` and the lines were in
different batches or chunks, the document stayed `draft`. No order of the two requests gives either.

**Cause.** Each line was compared with the delete by itself, and a match omitted all lines of that ID in its batch and none in the others.

**Fix.** Only the last line of an ID in a batch is compared. A line that is stored is ordered after the deletes known so far, so the import
forgets those, and stores the later lines of that ID too.

Deleting `draft` when `final` is omitted was rejected: a reader may have seen `draft` after the delete was acknowledged, and the document would then
vanish without another delete.

**Tests.** `delete_is_compared_with_the_last_line_of_an_id` and `line_replaces_an_earlier_one_that_was_stored_after_the_delete` in
`tests/deletes_during_imports.rs` of `sealdex-client`.
