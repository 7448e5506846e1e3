# A prefix of many Bates numbers takes minutes in a phrase or proximity

Found by a model tester. **This is still open.**

**How it shows.** With 1,000,000 numbers, `acme* w/5 privileged` takes about 50 s of CPU time. With 3,000,000, `"acme* page"`
has no answer in 100 s.

**Cause.** `segment/text/operands.rs` looks up one list for each word, and repeats the whole expansion in every round.

**Fix to try.** Keep the lookups between rounds, and above some count check the records of the other operand's documents
instead.

**Test.** `test_prefix_of_many_serial_numbers_is_answered_or_refused` in `tests/known_bugs/test_limits.py`, marked as expected
to fail.
