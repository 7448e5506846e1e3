# A nested proximity that exceeds its steps in many documents is refused late

Found by a model review. **This is still open.**

**How it shows.** A query that repeats one word twelve times takes 4 million steps in each text of eleven occurrences. In a run with thousands of those,
its [refusal](bug-step-limit-counts-as-match.md) takes minutes of one thread, or the read ends with 503 after 150 s.

**Cause.** The steps are limited for each text, and the search of a run does not know which documents are hidden, so it cannot stop at the first undecided one.

**Options.** None is built.

- A limit for the whole search would let hidden documents use up the steps, and so reveal them.
- A much lower limit for each text would refuse chains of common words with large distances.
- Counting the occurrences in a window first decides this query, but not one with alternatives.
- The search of a run could pause at each undecided document until the walls are applied. Servers must not see from its reads where it ended.

**Test.** `test_undecided_proximity_in_many_documents_is_refused` in `tests/known_bugs/test_limits.py`, marked as expected to fail.
