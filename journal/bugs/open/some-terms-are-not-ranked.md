# Relevance ignores the frequency of short prefixes, amounts and words of two CJK characters

Found by a model tester. **This is still open.** All matches are found.

**Cause.** `create_term` in `search/ranking/query.rs` ranks a prefix of under 4 bytes as a word, because it stands for too many lists. `is_spelling` drops a term with
punctuation, such as `5%`, although no word stands beside it. A word such as `合同` is searched as a pair term, which the token stream lacks.

**Test.** `test_frequent_term_ranks_first` in `tests/known_bugs/test_ordering.py`, marked as expected to fail.
