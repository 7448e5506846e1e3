# One search with many alternatives aborts the gateway

Found by a model tester.

**How it showed.** `(the|the|...) w/5 contract` with 2,000 alternatives asked for 4.6 GB on one long text. So did distinct
alternatives, as in `(the w/1 the)|(the w/2 the)|...`.

**Cause.** The matcher collected the spans of all alternatives before it removed repeats. Searches, holds and highlights share it.

**Fix.** It skips equal alternatives, and removes repeats whenever the spans have doubled. That is not enough for distinct
proximities, whose spans differ. Of those it keeps only the outermost spans, as the windows of an
[exact search](bug-nested-proximity-reuses-word.md).

**What remains.** The time still grows with the alternatives times the text. 999 distinct proximities on a segment of 15,000 documents
had no answer in 100 s from a debug build on a busy machine. The gateway's peak memory stayed at 443 MiB.

**Tests.** `tests/resource_limits.rs` in `sealdex-text`, under limits of 256 MiB and 60 CPU seconds.
`test_many_proximities_of_a_common_word_are_answered_or_refused` in `tests/known_bugs/test_limits.py` shows the time, and is marked as expected to fail.
