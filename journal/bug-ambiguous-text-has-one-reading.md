# Some ambiguous text matches in only one reading

Found by a model tester. **This is still open.**

| How it shows | Cause | Fix to try |
|---|---|---|
| `"damages and"` misses "damages² and" | The footnote number is a token, like the exponent of `m²` | Keep the superscript until the tokenizer, and let the preceding word span both tokens |
| `third-party` misses that word with U+00AD, if the text has no other sign that its soft hyphens are visible | [Nothing tells it from an optional hyphen](bug-unusual-hyphens-and-apostrophes.md) | A dictionary |
| `10k:2019` in `keywords` matches "10k 2019" | [It has the form of a citation](bug-citation-read-as-label.md), and keywords have no quotes | None without new syntax |

**Test.** `test_ambiguous_text_matches_like_its_control` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
