# Pages in date order repeat or skip a document whose date changes

Found by a model tester. **This is still open.**

**How it shows.** A document of the first page gets an earlier date, and is on a later page too. One that gets a later date can
be on none.

**Cause.** The cursor is only a position in the current order (`search/page.rs`).

**Fix to try.** Put the first page's log index into the cursor, and leave out of later pages each document whose date was
written after it.

**Test.** `test_document_whose_date_changes_is_on_one_page` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
