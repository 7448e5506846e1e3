# `NOT w/5` matches at a cut passage of a file that an earlier release read

A model tester found this.

**Symptom.** `privileged NOT w/5 "this notice"` lists a file in which the words are always adjacent, if a page break, a hyphenated line end or a tracked change is about 25 words from them,
and its exclusion omits that file. Deletions keep it and holds cover it.

**Cause.** Only files that are read now get [marks at the cut ends](../../decisions/queries/cut-passages.md). A segment cannot tell an unmarked passage from an attachment.

**Tried.** Recognizing a passage by the words that it shares with another part works on a record, and protects deletions. A search would have to read the records of its matches, which shows servers the results.

**Proposed fix.** Read the files again with the next version of the analyzer.

**Test.** `test_negated_proximity_ignores_an_unmarked_passage` in `tests/known_bugs/test_queries.py`.
