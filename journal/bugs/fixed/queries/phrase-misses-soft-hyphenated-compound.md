# A phrase missed a compound with a soft hyphen

Found by a model review.

**How it showed.** A text has `third`, U+00AD, `party claims`, and no other sign that its soft hyphens are visible. `third-party` [found it](lone-soft-hyphen-hides-compound.md),
but `"third-party claims"`, `third-party w/3 claims` and `third-par*` did not.

**Cause.** The text has one token there. Inside a phrase or proximity, `third-party` was two words.

**Fix.** The analyzer gives the term `third-party` the position of that token, as a joined word. A hyphenated word of a query has that term as another spelling,
except in the holds of earlier releases. An export writes the soft hyphen again.

**Rejected.** The spelling `thirdparty` needs no change of the index, but `"re-sign the"` would find "resign the". Two tokens would let `lease` find "release".

**Cost.** One more position for each word with a soft hyphen. A phrase or proximity looks up one more list for a hyphenated word, and three for one of three parts. The time was not measured.
The terms of analyzer version 4, which is not released, changed for such words.

**Tests.** `a_phrase_or_proximity_finds_a_compound_with_a_soft_hyphen` in `crates/sealdex-client/src/tests/spellings.rs`, and `test_phrase_finds_a_compound_with_a_soft_hyphen` in `tests/known_bugs/test_queries.py`.
