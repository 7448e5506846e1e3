# A list of section numbers in chained proximities gets 400

Found by a model tester. **This is still open.**

**How it shows.** 64 alternatives such as `"section 4.2" w/10 breach w/20 notice` are refused for repeating the word `1`. The advice in the message does not fit.

**Cause.** A side effect of the limit on repeated proximities. `query/repetition.rs` charges a phrase to one of its words, although each phrase is distinct.

**Fix to try.** Charge a phrase as a whole.

**Test.** `test_proximities_of_many_section_numbers_are_accepted` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
