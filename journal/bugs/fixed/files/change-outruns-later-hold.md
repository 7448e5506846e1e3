# A container's change outran a hold, or hid that the hold had stopped it

Found by model testers.

**How it showed.** With a hold placed during the change, a deletion got 200 and left 18,000 members, a move renamed held members, and the end of an expansion deleted held bytes.
`--sync` also deleted the bytes of a mailbox of which only a member was held.

**Cause.** Each step tested the holds in its own way: one skipped silently, one not at all, and one before its commit and without the members.

**Fix.** `commit_batch` checks every write against the holds of its commit. The request then gets 409, and a deletion keeps its record, so that a repeat finishes it. A hold finishes the moves of its
members before its acknowledgment. `find_reason_to_keep_bytes` serves both the deletion of a member and the end of a split, which repeats it if the holds have changed.

**Tests.** `deletion_that_a_later_hold_stops_is_refused_until_it_can_finish`, `replacement_that_a_later_hold_stops_says_so`, `hold_is_acknowledged_only_after_the_move_of_its_members`, and the model-based test.
