# An upgrade from 0.1.0 dropped acknowledged batches

Found by a model tester.

**How it showed.** In 0.1.0, a key that denied `resume` sent overlapping batches that each put a shared document with the text
`résumé`. All got 200. After an upgrade before the next seal, about two thirds of their documents were gone.

**Cause.** Readers decide whether a guarded update took effect. 0.1.0 logged the key's rule with the guard, and accepted a
concurrent write that stayed within it. Later releases decided that again with their own meaning of the rule and of the record,
in which `résumé` is `resume`. With `require`, an update that had got 403 could apply instead.

**Fix.** The guard holds a `LoggedRule`, which compares the logged keywords with the logged terms literally, as 0.1.0 did.
`Restriction` is no longer serializable, so no later change of its meaning can reach the log. The bytes are unchanged.
It cannot bring back a batch that an earlier upgrade has dropped and sealed.

**Test.** `updates_of_the_first_release_keep_their_outcome` in `snapshot/refusals.rs`.
