# A phrase missed its text across a footnote number

Found by a model tester.

**How it showed.** `"damages and"` missed "damages² and", where the superscript is a Unicode character.

**Cause.** The digit is a token, because it may be the exponent of `m²`.

**Fix.** Folding marks superscript digits for the tokenizer. The word before them also becomes a joined word that spans them, as do an amount and an abbreviation.
So `"damages and"` and `"damages² and"` both match. A text that is rebuilt from its tokens has the superscripts again.

**Rejected.** Another reading as a further part of the text would shift the parts by which a file's members are stored.

**Cost.** An exponent is skipped too: `"10 meters"` finds "10² meters".

**Tests.** `a_phrase_skips_a_footnote_number` in `crates/sealdex-client/src/tests/spellings.rs`, and `crates/sealdex-gateway/tests/http/footnotes.rs` for segments.
