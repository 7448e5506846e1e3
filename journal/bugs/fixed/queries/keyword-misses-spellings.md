# `keywords`, `any_of` and `exclude` miss spellings of hyphenated and dotted words

Found by a model tester.

**How it showed.** `attorney-client` misses that word across a line end, and `U.S.C.` misses `USC` and `U. S. C.`. The same words
in `query` match. A rule that denies such a word misses them too.

**Cause.** `query/text.rs` looks up only the compound's term, and `compound.rs` splits at a line end before it forms compounds.

**Fix.** The analyzer also indexes the compounds of both readings of a hyphenated line end, with the hyphen and without it
(`visit_broken_compounds`). A dotted keyword also matches its joined word, and with two letters its phrase too, so `U.S.` is not `us`.
`Inc.` and `Acme™` match their word.

A first version joined the page number `-9-` with the next line, which a comparison with the third release on sample contracts showed.

**Cost.** One more term for each distinct hyphenated line end.

**Test.** `keywords_match_the_spellings_of_compounds_and_abbreviations` in `crates/sealdex-client/src/tests/spellings.rs`.
