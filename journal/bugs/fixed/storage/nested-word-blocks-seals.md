# One text blocks every seal

Found by a model tester.

**How it showed.** A text of 31 MB repeated `X-`, a line end, `X-`, a line end and `X`, where X has 256 bytes. The seal
that built its segment did not end. Once the tail was full, every update got 429, the deletion of that text too, also after restarts.

**Cause.** A joined word that is cut at 256 bytes equals its own first part, so the postings of a phrase that is extended to
the left arrive out of order. For each such posting, the builder decoded, sorted and encoded the whole list.

**Fix.** `extend_phrase` collects those postings and merges them into the list once. Segments are unchanged.

**Not done.** Letting deletions pass a full tail: servers would have to tell them from puts, which the padding hides.

**Test.** `word_inside_another_occurrence_of_itself_is_sealed` in `sealdex-client`.
Under limits on memory and CPU time: `test_word_inside_another_occurrence_of_itself_is_sealed` in `tests/known_bugs/test_limits.py`.
