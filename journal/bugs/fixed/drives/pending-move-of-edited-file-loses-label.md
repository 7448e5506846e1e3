# A move that was pending at the upgrade lost a walled label if the file was edited or copied

Found by a model tester.

**How it showed.** The third release stored a moved file, and left its old document. After the upgrade that document got a walled label, and the file
was edited or copied. `add --sync --delete` deleted the old document with exit status 0, and the moved file's document lacked the label.

**Cause.** [The check of unlinked moves](../access/move-across-upgrade-loses-walled-label.md) compared only unchanged documents, and nothing if a new file had the
bytes or the old document had any link. An edit destroyed the evidence that the two documents were equal.

**Fix.** Before `add` replaces a document, it records that this source had those bytes, also if the command does not list the old document. That record
follows a later move of the file. `add/unlinked_moves.rs` compares the old document with every document that has or had its bytes, and a link to a copy no longer exempts it.
Whether this release has seen a file is now a record of its own, because a failed delete removes the modification time.

**Rejected.** A record for each pair of equal documents grows with the square of their number. Refusing to replace an old document too would fail the first edit of any
labelled copy of a form, and its path keeps the label anyway.

**Cost.** Three fingerprints for each version of a file. A file that moved before the first `add` of this release, and has a duplicate without one of its labels, needs
`sealdex delete` for its old document, or `--allow-missing-labels`.

**Test.** `unlinked_move_keeps_its_label_after_an_edit_a_copy_or_another_move` in `crates/sealdex/tests/cli/sync_upgrades.rs`.
