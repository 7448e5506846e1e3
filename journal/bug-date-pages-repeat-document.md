# Pages in date order repeated a document whose date changes

Found by a model tester.

**How it showed.** A document of the first page gets an earlier date, and is on a later page too. One that gets a later date can
be on none.

**Cause.** The cursor is only a position in the current order (`search/page.rs`).

**Fix.** Each gateway keeps the last 262,144 dates that updates replaced, with their log indexes (`snapshot/date_history.rs`). The cursor has the
index of the first page, and a later page leaves out each document that was before the cursor under such a date. A document that moves before the
cursor is on no page, which the guarantee allows.

A gateway often learns of a seal before it has read the last updates. It then takes them from the replica's feed (`snapshot/date_changes.rs`), and looks up
their former dates in its previous snapshot. An import has no updates. There it takes the dates of the newly deleted ordinals, and of the runs that a merge
has replaced meanwhile.

The history still has a gap after a restart, if the replica is replaced by a whole state, if those updates or a needed table take over a second to load, or if
an import follows, between the same two snapshots, a publication without a remaining run: one that is merged already, or a seal of only deletes. For that case the cursor has checksums of the
listed and of the remaining matches. If either set is unchanged, no document has crossed the cursor. Otherwise the cursor is refused.

**What failed.** A first version called each missed seal a gap. The second took the seal's deleted ordinals instead of its updates, and a model tester found that a
merge in the same interval, which is usual, still made a gap: at 5 new documents a second, up to 40 of 45 cursors of 15 seconds got 400. It also could not see a
version that was created, listed by another gateway and replaced between two snapshots, so that document could repeat.

**Rejected.** Leaving out every version written after the first page would drop the documents that a review only labels. A column with the index of each
date in the tables would need no refusal, but changes the format of every run, and each seal, merge and import. A list of the listed documents makes the cursor
grow without bound.

**Cost.** Up to 8 MiB in each gateway, a second pass over the matches of a page in date order, and that refusal. A gateway reads the updates that it used to skip, which can delay a snapshot by up to a second. Date cursors of earlier releases are invalid.

**Test.** `crates/sealdex-client/src/tests/date_pages.rs`, and `test_document_whose_date_changes_is_on_one_page` in `tests/known_bugs/test_queries.py`.
