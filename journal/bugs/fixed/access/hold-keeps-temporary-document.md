# A hold kept the temporary document of a swap

Found by a model tester. The fix of `journal/bugs/fixed/drives/failed-swap-leaves-file-without-document.md` had caused it.

**How it showed.** Two files swapped names, and one matched a hold only at its new path. Its `.sealdex-move-…` document matched too, and could not be deleted. It was an extra
search result, and each later `add --sync --delete` failed while the hold lasted. A swap also failed if the directory's path exceeded 994 bytes.

**Cause.** `TemporaryDocument::store` used the new file name and labels, while `prepare_cycles` checks only the old documents for holds. It also appended 30 bytes to the
directory of the ID, whatever its length.

**Fix.** Each old document of the cycle's first bytes gets its own temporary one, with its file name, its labels and its directory. It is known not to be held. Its ID is in the deepest
directory that leaves room for the name. Its source, by which `--sync --delete` finds it, is not shortened.

**Other options.** The old file name alone would not do: a directory rule gives the new path a label that a hold can combine with a word. The first fix had one temporary document with the
labels of all equal files, and a hold could match that combination.

**A hold that starts during the swap** still keeps the temporary document, and must. It has exactly the bytes, the name and the labels of the old document, so the same hold would have
kept that one a moment earlier, and the swap would have failed. Deleting it would let a writer delete a held document, by giving it such an ID. Without it, a failed upload
[loses a content](../drives/failed-swap-leaves-file-without-document.md). The command reports it, like the held document of any vanished file, and `--sync --delete` removes it after the release.

**Cost.** One more upload and delete for each further equal file of a cycle.

**Tests.** `test_swap_into_a_hold_leaves_no_temporary_document`, with a hold on names and one on labels, `test_swap_of_equal_files_into_a_hold_leaves_no_temporary_document` and
`test_files_with_the_longest_ids_are_swapped` in `tests/known_bugs/test_command_line.py`. `interrupted_swap_of_equal_files_loses_no_label` and
`hold_that_starts_during_a_swap_keeps_the_temporary_document_until_its_release` in `crates/sealdex/tests/cli/sync_moves.rs` show what the fix must not change.
