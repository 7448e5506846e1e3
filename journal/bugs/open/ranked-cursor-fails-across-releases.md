# A ranked search's cursor gets 400 on the other release during a rolling upgrade

A model tester found this.

**Symptom.** A gateway of `c8abd800` returns the first page of `smith~1` or `licen?e`, sorted by relevance. An upgraded gateway answers
its cursor with 400, "cursor was not issued by this cluster", and likewise the reverse. Clients do not retry a 400. Words, phrases,
prefixes and `word~` are not affected.

**Cause,** by reading. The cursor's check in `search/cursor.rs` covers the ranked terms, and the expansion of `?` and `~1` gained
spellings regardless of the cluster version.

**No fix was tried.** Ranking by the previous terms until `finalize` would keep both expansions in the code, and move the refusal to
the cursors that span `finalize`.

**Test.** None, because it needs the binaries of two releases.
