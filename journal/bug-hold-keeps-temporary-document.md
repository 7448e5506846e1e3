# A hold kept the temporary document of a swap

Found by a model tester. The fix of `bug-failed-swap-leaves-file-without-document.md` had caused it. **One case is still open.**

**How it showed.** Two files swapped names, and one matched a hold only at its new path. Its `.sealdex-move-…` document matched too, and could not be deleted. It was an extra
search result, and each later `add --sync --delete` failed while the hold lasted. A swap also failed if the directory's path exceeded 994 bytes.

**Cause.** `TemporaryDocument::store` used the new file name and labels, while `prepare_cycles` checks only the old documents for holds. It also appended 30 bytes to the
directory of the ID, whatever its length.

**Fix.** The temporary document has the file name, the labels and the directory of the old document of its bytes, which is known not to be held. Its ID is in the deepest
directory that leaves room for the name. Its source, by which `--sync --delete` finds it, is not shortened.

**Other options.** The old file name alone would not do: a directory rule gives the new path a label that a hold can combine with a word.

**What remains.** If a file inherits from several equal files, the temporary document has the labels of all, so that a failure loses none. A hold can match that
combination, and so can one that is created during the swap. One temporary document for each old one should fix the former. It was not built.

**Tests.** `test_swap_into_a_hold_leaves_no_temporary_document`, with a hold on names and one on labels, and `test_files_with_the_longest_ids_are_swapped` in
`tests/known_bugs/test_command_line.py`. `test_swap_of_equal_files_into_a_hold_leaves_no_temporary_document` is expected to fail.
