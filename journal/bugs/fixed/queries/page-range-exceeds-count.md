# The page showed an impossible range, such as "25–30 of 24"

Found by a model tester.

**How it showed.** Earlier hits were deleted, and a later page was reloaded. A colleague behind a wall saw the same through a
link.

**Cause.** `results.js` took the offset from the number of earlier pages, but a cursor names a position in the order and no
offset.

**Fix.** The last page counts back from the total. A page in the middle shows its range only if the total is that of the first
page, and otherwise "12 shown of 28". A link does not carry that total, which would tell a colleague how many documents a wall
hides.

**Other options.** Clamping the range to the total gives possible numbers that are still wrong.

**What it does not cover.** Changes that leave the total equal, or that come before the first count, can still shift the range of
a page in the middle.

**Cost.** None.

**Test.** `test_page_range_is_true_after_earlier_hits_are_deleted` in `crates/sealdex-gateway/web/tests/test_page.py`.
