# One search with many alternatives aborts the gateway

Found by a model tester.

**How it showed.** `(the|the|...) w/5 contract` with 2,000 alternatives asked for 4.6 GB on one long text. So did distinct
alternatives, as in `(the w/1 the)|(the w/2 the)|...`.

**Cause.** The matcher collected the spans of all alternatives before it removed repeats. Searches, holds and highlights share it.

**Fix.** It skips equal alternatives, and removes repeats whenever the spans have doubled. That is not enough for distinct
proximities, whose spans differ. Of those it keeps only the outermost spans, as the windows of an
[exact search](bug-nested-proximity-reuses-word.md).

**The time.** It grew with the alternatives times the text: 999 distinct proximities on a segment of 15,000 documents had no answer in 100 s.
A proximity inside another lists all its matches. So a new query or hold may have one word in at most 100 of those, and gets 400 otherwise
(`query/repetition.rs`). The test reads only the query, so it reveals nothing behind a wall. Stored holds are not tested.

**Limit.** The time is now at most 100 passes over the occurrences, which is not short for a common word: 100 proximities of a word with 750,000 occurrences took 48 s
of CPU time in a debug build. Proximities that are not nested have no such limit, because real lists of search terms repeat a name in hundreds of them. Each costs what a search of its own does.
A read ends with 503 after 150 s.

**Tests.** `tests/resource_limits.rs` in `sealdex-text`, under limits of 256 MiB and 60 CPU seconds, and `nested_proximities_of_one_word_are_limited` in `sealdex-gateway`.
