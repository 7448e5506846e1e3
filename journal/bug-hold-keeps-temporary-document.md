# A hold keeps the temporary document of a swap

Found by a model tester. **This is still open.**

**How it shows.** Two files swap names, and one matches a hold only at its new path. Its `.sealdex-move-…` document matches too, and cannot be deleted. It is an extra
search result, and each later `add --sync --delete` fails while the hold lasts. Nothing is lost.

**Cause.** `TemporaryDocument::store` uses the new file name and labels, while `prepare_cycles` checks only the old documents for holds.

**Fix to try.** Give the temporary document the file name and the directory of the old document, which is known not to be held. No fix was built. Its ID is also
too long if the directory's path exceeds 994 bytes, which fails the swap.

**Test.** `test_swap_into_a_hold_leaves_no_temporary_document` in `tests/known_bugs/test_command_line.py`, marked as expected to fail.
