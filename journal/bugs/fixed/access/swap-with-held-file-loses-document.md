# A swap of two names, one under a hold, removes the other file's only document

Found by a model tester.

**How it showed.** The held document refused its new content, the other was replaced, and both then had the held bytes.

**Cause.** The files of a cycle are uploaded together, and a hold was noticed only by the put. By reading, a known failure also
stopped only the next file of a longer cycle.

**Fix.** `add` asks the gateway which documents of the cycle are held, and a failure stops every file that waits for it, at any
distance.

**Other options.** Putting the first document back fails, because it then has the held words itself.

**Later.** [An upload that fails for another cause](../drives/failed-swap-leaves-file-without-document.md) had the same effect until the next command.

**Test.** `cycle_with_a_held_document_replaces_none` in `crates/sealdex/tests/cli/sync_moves.rs`.
