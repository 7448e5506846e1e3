# Pages in date order repeated a document whose date changes

Found by a model tester. Others found the faults of the earlier fixes.

**How it showed.** A document of the first page gets an earlier date, and is on a later page too.

**Cause.** The cursor was only a position in the current order (`search/page.rs`).

**Fix.** Each table has a *date stamp* for each document: the update or import since which it has existed with its date (`snapshot/date_stamps.rs`).
A seal, a merge and an import keep the stamp of a version with the same date, so a change of labels or text keeps it. The tail's stamps follow from its updates.
The cursor has the index and the catalog version of the first page, and a later page leaves out each document with a later stamp. That needs no state
in the gateway, so no cursor expires.

- The cursor also has checksums of the listed and of the remaining matches. If either set is unchanged, no document has crossed the cursor, and none is left out.
- An import is built before its version is known, so its new stamps stand for that version. The publication computes the stamps again, and replaces the run's table if one differs.
- An update overrides a later import's version, so a stamp can name both an update and an import. The earlier one counts.

The first version of the stamps was not exact (`journal/bugs/fixed/updates/date-pages-omit-unchanged-documents.md`).

**What failed.** Three versions kept the replaced dates in each gateway's memory instead, and refused a cursor with 400 where that history had a gap, as after a restart.

1. The first called each missed seal a gap.
2. The second inferred the changes from a seal's deleted ordinals. A merge in the same interval still made a gap: at 5 new documents a second, up to 40 of 45 cursors of 15 seconds got 400.
3. The third read the missed updates from the replica, and inferred those of imports from the runs. It took long-replaced versions for recent ones, so beside an import 37 of 152 passes
   silently lacked unchanged documents. After a partly merged import it repeated one, and after a gap it left out one that was only labeled.

**Rejected.** Leaving out every version written after the first page would drop the documents that a review only labels. A list of the listed documents makes the cursor
grow without bound.

**Cost.** About 6 bytes a document in each table, and so in each gateway. Their width follows from the public log index and catalog version, so it reveals nothing. Each seal, merge and import looks its documents
up in the tables once more. A page in date order takes a second pass over its matches. If both sides of a cursor change, a document that is new or has a new date is on no page, which the guarantee
allows. Date cursors of earlier releases are invalid.

**Test.** `crates/sealdex-client/src/tests/date_pages.rs`, `date_page_model.rs` beside it, and `test_document_whose_date_changes_is_on_one_page` in `tests/known_bugs/test_queries.py`.
