# A refusal reveals that a hidden ID exists

Found by a model review. **This is still open: no rule can prevent it while IDs are one namespace**.

**How it shows.** A walled key's put or delete gets 403 for a hidden ID, such as a path, and 200 for an unknown one. The time of
a prefix search also grows with hidden words.

**Why no rule can prevent it.** A put of an unknown ID succeeds, and a get then returns it. To be indistinguishable, the put of a hidden ID must do both. An ID names one
document, so the put would replace the hidden one, which loses it. If the put is acknowledged and dropped, confirmed data is lost, and the get shows that. Two documents under one
ID would need a namespace for each set of walls, and one of them would be lost when a wall is lifted.

**Why refusing is wrong too.** Take two clusters that differ only in a hidden document `x`, and the same caller's put of `x`. The replies must be equal. Two successes fail as above. Two refusals mean that
the put of an unknown ID is refused, and since any ID may be hidden in some such pair, that a caller behind a wall can never create a document. The read scope offers exactly that.

**Rejected.** Answering only the delete with 200. Every caller who may delete may put, so it hides nothing, and it would acknowledge a delete that did not happen.

**The time of a prefix search.** Text lists belong to a segment and not to a caller, so hidden documents' words are read and then removed. Hiding that needs lists for each
set of walls, or the time of the slowest possible prefix for every search.

A caller with the read scope learns nothing from IDs: a get of a hidden one returns 404.

**Test.** `test_update_does_not_reveal_that_a_hidden_id_exists` in `tests/known_bugs/test_access.py`, marked as expected to fail.
