# The keyword `10k:2019` matched text

Found by a model tester.

**How it showed.** In `keywords`, the label `10k:2019` also matched the text "10k 2019".

**Cause.** A name of up to two digits and a letter [counted as a citation](citation-read-as-label.md) whatever its value, for the sake of `4Q:2001`.

**Fix.** No section is numbered like a year or a date. With such a value the keyword is only a label, unless its name is a quarter or a half, from `1Q` to `4Q`, `1H` or `2H`.
Those are ordinary text, and match the label or the phrase, as `10:45` does.

**Test.** `keywords_match_the_spellings_of_compounds_and_abbreviations` in `crates/sealdex-client/src/tests/spellings.rs`.
