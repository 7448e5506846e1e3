# `sm??h*` took many seconds on a few thousand texts

Found by a model tester.

**Symptom.** On 6,000 short texts in a run without a segment, `sm??h*` took 14 to 21 seconds, and `sm*` 0.03.

**Cause.** The query has over a thousand prefixes, and each was compared with every word of every record.

**Fix.** `search_prefixes` reads each record once, and looks its words up among all prefixes. A record that is matched alone, as in the tail,
sorts its words after 16 prefixes.

**Test.** `test_many_prefixes_match_alike_in_the_tail_and_in_a_run_without_a_segment` in `tests/known_bugs/test_queries.py` checks the matches
of both paths. It asserts no speed, so it also passes without the fix.
