# The page shows an impossible range, such as "25–30 of 24"

Found by a model tester. **This is still open.**

**How it shows.** Earlier hits are deleted, and a later page is reloaded.

**Cause.** `results.js` takes the offset from the address.

**Fix to try.** Omit the range if the count has changed.

**Test.** `test_page_range_stays_within_the_count` in `tests/known_bugs/test_page.py`, marked as expected to fail.
