# Pages in date order omitted documents whose dates never changed

A model tester found cases 1, 2 and 5, and a model review the others. All are regressions of the date stamps (`journal/bugs/fixed/updates/date-pages-repeat-document.md`).

**How it showed.** The later pages had status 200 and lacked documents.

1. A user deleted one document during a repeated import or a restore. 5,487 of 5,986 unchanged documents were on no page.
2. A put kept an imported document's date, through a gateway that had not loaded the import yet. 13 of 20 passes lacked it.
3. An import was built before its documents existed, and published after another import or a seal had stored them with the same dates.
4. One batch deleted a document and put it again with the same date.
5. After an upgrade from 0.1.0, the reindexing rewrote the documents of the old tail. About 260 of 3,300 documents were on no page.

**Cause.** Each place took "may have changed" for "has changed". One stale stamp gave a whole run the stamp of its import (1), and a new stamp was never checked again (3).
The order of an update and an import was guessed from the catalog that the writer had cached (2). The operations of a batch counted one by one (4).
A logged record of format 1 has no date until it is upgraded (5).

**Fix.** The invariant: a later page leaves a match out only if a write created it, deleted it or gave it another date after the first page.

| Place | Why its stamp is exact |
|---|---|
| Import, restore | Each attempt to publish computes the stamps from the catalog of its compare-and-swap. If one differs, except that of an omitted line, the run gets a new table in front of the same records (`update_date_stamps`) |
| Tail, seal | A version with the date of the one in a run has had it since the earlier of that one's stamp and the update. A stamp keeps both the log index and the catalog version, and a page compares each with its cursor. So nothing depends on the writer's catalog. Only the last operation of a batch on a document counts |
| Merge | It copies the stamps. A document that is replaced meanwhile is deleted from its output |
| Reindexing | It writes ordinary updates, which keep the stamp unless the date changes |
| Earlier releases | Searches fail until a merge has rewritten their runs, so no cursor precedes that merge. An update in their tail counts with the date of its upgraded record, as in a search |
| A reader that lags | It may keep a catalog that precedes seals and merges, which keep the stamps, but never one that precedes an import |

If an update overrides a concurrent import that gives the document another date, both count, the import first. So that document has changed its date, although no snapshot shows that.

**Rejected.** A list of the stale ordinals in the descriptor has no bound, since case 3 affects all. Another build of the part takes far longer than a table, so continuous updates could
starve it. The catalog version in each entry of the tail would also order an update and an import, but changes the servers' state.

**Cost.** A second column of about 2 bytes a document. An import that replaces documents looks them up once more for each attempt to publish. A replaced table stays stored until its run is merged,
and shows the servers that a concurrent write concerned one of the run's documents (`docs/reference/security.md`). No released format changes.

**Test.** In `crates/sealdex-client/src/tests/date_pages.rs`, these fail without the fix: `change_during_a_repeated_import_hides_no_other_document`,
`put_through_a_gateway_that_has_not_loaded_an_import_keeps_the_stamp`, `import_hides_no_document_that_got_the_same_date_after_its_build` and
`batch_that_deletes_and_puts_a_document_keeps_its_stamp`. So does `date_page_model.rs`, which has a lagging writer and up to three concurrent imports.
Case 5 has `reindexing_keeps_the_date_stamp_of_an_unsealed_record_of_format_1` in `record/tests.rs`.
