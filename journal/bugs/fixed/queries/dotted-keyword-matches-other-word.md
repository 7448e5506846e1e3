# A dotted keyword matched an unrelated word, and another lost matches

Found by a model tester.

**How it showed.** In `keywords` and `exclude`, `L.Ed.` matched `led`, and `Fed.Reg.` missed `Fed. Reg.`.

**Cause.** `query/text.rs` joined parts of up to two letters, although the analyzer joins only initials. Its case for `Inc.` also
removed the final period of a compound.

**Fix.** Only initials are joined, and only a word without connectors loses its period. The others are phrases, as in `query`.

**Test.** `keywords_match_the_spellings_of_compounds_and_abbreviations` in `crates/sealdex-client/src/tests/spellings.rs`.
