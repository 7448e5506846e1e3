# A moved file lost its labels if it was refused and then added by itself

Found by a model tester.

**How it showed.** `add --sync` refused a renamed file because it might lack a walled label. The advised `add FILE --allow-missing-labels` stored it without the labels of its old
document, which the next `--sync --delete` deleted with exit status 0.

**Cause.** Only planned uploads got the links of a move, and a command for one file sees no former document.

**Fix.** A refused move gets a link from its old document (`link_refused_moves` in `add/recorder.rs`). Before a later command replaces or deletes that document, it copies the labels that the file would have
inherited. Those that a rule of the new directory replaces are not copied.

**Test.** `refused_move_that_is_added_by_itself_gets_its_labels` in `crates/sealdex/tests/cli/sync_moves.rs`.
