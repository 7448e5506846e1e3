# A phrase misses a compound with a soft hyphen

Found by a model review. **Open. A fix exists and is not built.**

**How it shows.** A text has `third`, U+00AD, `party claims`, and no other sign that its soft hyphens are visible. `third-party` [finds it](bug-lone-soft-hyphen-hides-compound.md), and so does `"thirdparty claims"`.
`"third-party claims"` and `third-party w/3 claims` do not.

**Cause.** The text has one token there. Inside a phrase or proximity, `third-party` is two words.

**Plan.** Give each hyphenated word of a phrase or proximity a second spelling. Every such query would pay for it, for a text that shows no hyphen.

**Test.** `test_phrase_finds_a_compound_with_a_soft_hyphen` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
