# A deleted message returns if a replacement gives it another key

A model tester found this. **Open.**

**Symptom.** A message is deleted, and an upload or `add --replace` replaces its container. The message is stored again, without a warning, if it
has another `Received` header. `--sync` skips it.

**Cause.** `match_deleted_members` in `containers/matching/mod.rs` omits the keys of messages from `missing_count`, and `accept_deleted_copies` needs
the same directory and the same hash of the delivery.

**Proposed fix.** Match an unclaimed deleted message by its entries, as for a file.

**Test.** `test_deleted_message_stays_deleted_under_another_key` in `tests/known_bugs/test_replaced_members.py`, marked as expected to fail.
