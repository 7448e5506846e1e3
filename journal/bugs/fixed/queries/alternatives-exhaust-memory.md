# One search with many alternatives aborts the gateway

Found by a model tester.

**How it showed.** `(the|the|...) w/5 contract` with 2,000 alternatives asked for 4.6 GB on one long text. So did distinct
alternatives, as in `(the w/1 the)|(the w/2 the)|...`.

**Cause.** The matcher collected the spans of all alternatives before it removed repeats. Searches, holds and highlights share it.

**Fix.** It skips equal alternatives, and removes repeats whenever the spans have doubled. That is not enough for distinct
proximities, whose spans differ. Of those it keeps only the outermost spans, as the windows of an
[exact search](nested-proximity-reuses-word.md).

**The time.** It grew with the alternatives times the text: 999 distinct proximities on a segment of 15,000 documents had no answer in 100 s.
A proximity inside another lists all its matches. So a new query or hold may have one word in at most 100 of those, and gets 400 otherwise
(`query/repetition.rs`). The test reads only the query, so it reveals nothing behind a wall. Stored holds are not tested.

That left one pair of common words with many distances. These are CPU seconds of a release build on a busy machine, for 15,000 texts of 1,000 words with Zipf frequencies:

| Query | Seconds | Now |
|---|--:|---|
| 999 of `the w/N the` | 21 | refused |
| 99 of those inside a proximity | 35 | refused |
| `the` near each of the next 999 words | 9 | allowed |
| 100 of those inside a proximity | 4 | allowed |
| Each of 32 common words near each of 32 others | 5 | allowed |

A plain limit for each word would refuse real lists of search terms, which repeat a name in hundreds of proximities. A limit on the sizes of the lists would reveal the frequency of a word behind a wall.
So each distinct proximity is charged to the operand that the query repeats least, a nested one 16 times, and a word or [phrase](section-list-is-refused.md) may be charged 256 times. A name near 2,000 different words is charged nothing.

**Limit.** The time of an allowed query still grows with the collection, and a read ends with 503 after 150 s.

**Tests.** `tests/resource_limits.rs` in `sealdex-text`, under limits of 256 MiB and 60 CPU seconds, and `nested_proximities_of_one_word_are_limited` in `sealdex-gateway`.
Under limits on memory and CPU time: `test_search_with_repeated_alternatives_is_answered` in `tests/known_bugs/test_limits.py`.
