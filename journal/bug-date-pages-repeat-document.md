# Pages in date order repeated a document whose date changes

Found by a model tester.

**How it showed.** A document of the first page gets an earlier date, and is on a later page too. One that gets a later date can
be on none.

**Cause.** The cursor is only a position in the current order (`search/page.rs`).

**Fix.** Each gateway keeps the last 262,144 dates that updates replaced, with their log indexes (`snapshot/date_history.rs`). The cursor has the
index of the first page, and a later page leaves out each document that was before the cursor under such a date. A document that moves before the
cursor is on no page, which the guarantee allows.

An idle gateway often learns of a seal before it has read the last updates, and an import has none. There it takes the dates of the newly deleted
ordinals, and those of its whole tail. A first version called that a gap, which would have refused cursors during every `add`.

The history still has a gap after a restart, or if a merge falls between the same two snapshots. For that case the cursor has checksums of the
listed and of the remaining matches. If either set is unchanged, no document has crossed the cursor. Otherwise the cursor is refused.

**Rejected.** Leaving out every version written after the first page would drop the documents that a review only labels. A column with the index of each
date in the tables would need no refusal, but changes the format of every run, and each seal, merge and import. A list of the listed documents makes the cursor
grow without bound.

**What remains.** By reading, a document can repeat if it is created, listed by one gateway and given another date, all between two snapshots of a second gateway,
which are about 100 ms apart, and the second one misses those updates and serves a later page.

**Cost.** Up to 8 MiB in each gateway, a second pass over the matches of a page in date order, and that refusal. Date cursors of earlier releases are invalid.

**Test.** `crates/sealdex-client/src/tests/date_pages.rs`, and `test_document_whose_date_changes_is_on_one_page` in `tests/known_bugs/test_queries.py`.
