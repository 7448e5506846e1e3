# A wall on an undecided proximity made searches take minutes, and did not hide every match

Found by a model review. The disclosure was found while fixing it.

**How it showed.** A key is denied a nested proximity that repeats one word twelve times, and each text has that word eleven times. Over 100 such texts, the key's search for the word took
5.9 CPU seconds in a release build. Over 20,000 it got 503 after 150 s in a debug build.
A text with such a passage before a true match was hidden in runs, but the key could get it, and found it while it was in the tail.

**Cause.** A search's own proximities [share a budget of steps](../queries/undecided-proximity-is-refused-late.md). Walls and holds had only the limit of 4 million for each text, and one request may test every document.
The test of a single record took an undecided wall for one that does not match.

**Fix.** A wall or a hold gets no extra steps, and covers each text that this leaves undecided, in runs, in the tail and in single records (`Record::is_covered_by`).
A text has 1,024 steps for each of its windows and now also 64 for each token in them, so the time is linear in the text. No request is refused, and no document's outcome depends on another's steps.

**Rejected.**

- A shared budget and a refusal, which was the plan. The texts that spend it are those that the wall may hide, so the refusal would reveal them. It would also refuse all of the key's searches.
- A shared budget after which the rest is hidden: which documents are visible would depend on the order of the runs and on the cache.
- The steps for windows alone. They left 170 of the 200,000 trials below covered without a match, 5 of them with only five words.

**Cost.** A wall or a hold can cover a text that has all its words close together but does not match. I tried 200,000 random proximities of 3 to 8 neighbouring words, with distances up to 255, on five software licenses.
16 covered the text without a match. All had six or eight words, and came from the half of the trials that allowed words of under five letters.
A segment orders the operands by their counts in all its texts, so for such a text a search and a get can disagree. Neither shows a match.
A [later fix](wall-hides-undecided-text.md) decides nearly all such texts.

**Tests.** `walls_and_holds_cover_each_text_that_needs_extra_steps` in `crates/sealdex-gateway/tests/http/undecided_proximity.rs`,
and `test_wall_and_hold_on_an_undecided_proximity_cover_many_documents` in `tests/known_bugs/test_limits.py`, whose search over 50,000 texts may take 30 CPU seconds.
