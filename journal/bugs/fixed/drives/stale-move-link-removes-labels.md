# The link of an interrupted move later removes the original's labels

Found by a model tester. No release had it.

**How it showed.** A move was interrupted before its upload, and the file was copied back. The stray file was stored as a copy,
without labels. When it was removed, the original lost all its labels.

**Cause.** The link had been stored with the planned labels, so each label that the copy lacked looked like a removal.

**Fix.** Before a file is stored, the links of its ID and bytes that this command does not plan are removed. A link from a
document that the command does not see is emptied instead, so that a later command copies all its labels.

**Test.** `interrupted_move_removes_no_label_through_a_later_copy` in `crates/sealdex/tests/cli/sync_moves.rs`.
