# A swap of two names whose upload failed left one content without a document

Found by a model review.

**How it showed.** One of the two uploads succeeded and the other failed, as by a network error. `add` reported the failure. Until a
later command stored that file, its bytes were only on the drive.

**Cause.** Each upload replaces the only document of the other's bytes, and the API has no atomic update of two files.

**Fix.** `add` does what the user's swap did, and uses a third name. A depth-first search finds one file in each cycle
(`add/schedule.rs`), whose bytes get a temporary document (`add/temporary_document.rs`). The cycle is then a chain, in which each
document is replaced only after its bytes have another. The temporary document is deleted last. Its source is a missing file and it has
the links of a move, so a later command needs no special case for one that a failure has left.

**Wrong guess.** An earlier attempt concluded that no order of single puts avoids the loss. That holds only for the IDs of the cycle.

**Other options.** An atomic put of several files would bound a cycle by the limits of a batch. A temporary subdirectory would keep the
file name, but would then count as a directory that has lost all its files.

**Cost.** One more upload and one delete for each cycle, whose files are now stored one after another. Searches see the temporary
document meanwhile, and a hold that is created in that time keeps it.

**Test.** `interrupted_cycle_leaves_each_content_a_document` in `crates/sealdex/tests/cli/sync_moves.rs` loses the connection at each
update of a cycle of three, and changes a label before the next command.
