# A nested proximity that exceeded its steps in many documents was refused late

Found by a model review.

**How it showed.** A query that repeats one word twelve times takes 4 million steps in each text of eleven occurrences. In a run with thousands of those,
its [refusal](step-limit-counts-as-match.md) took minutes of one thread, or the read ended with 503 after 150 s.

**Cause.** The steps were limited for each text, and the search of a run does not know which documents are hidden, so it could not stop at the first undecided one.

**Fix.** The search of a run gives a text only 1,024 steps for each of its windows. If that leaves any undecided, the walls are applied, and the run is searched again
(`decide_texts` in `search/batch.rs`). Now only the visible documents whose match depends on it get extra steps. They share a budget of 33 million, to which each adds 65,536
(`query/steps.rs`), so a query is also refused early if each text takes just under the limit. The tail has such a budget too. Walls and holds [get no extra steps](../access/undecided-proximity-stalls-walls-and-holds.md).

**Rejected.**

- One limit for the first pass would let hidden documents use up the steps, and so reveal them.
- Counting the occurrences in a window first decides this query, but not one with alternatives.
- Keeping the occurrences of the undecided texts would save the second read, but has no bound on its memory.

**Cost.** Such a run's lists are read twice, so servers learn that it has a text which needs extra steps, but not whether the caller may read it.
A query that needs millions of steps in each of dozens of texts is now refused instead of answered slowly.

**Tests.** `expensive_texts_share_a_step_limit_that_hidden_ones_do_not_use` in `crates/sealdex-gateway/tests/http/undecided_proximity.rs`,
and `test_undecided_proximity_in_many_documents_is_refused` in `tests/known_bugs/test_limits.py`.
The latter first allowed 5 s and then 60 s. Tests assert no speed, so it now requires that 5,000 texts take less than ten times the CPU time of 50.
A model tester measured 2.4 and 2.6 s for a release build under load.
