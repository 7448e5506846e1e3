# `™` and `℠` break phrases

Found by a model tester.

**How it showed.** `"acme widget"` misses "Acme™ Widget". In sample contracts, 33 of 41 phrases across `™` missed their document.

**Cause.** NFKD turns the sign into the word `tm`, which takes a position (`fold.rs`).

**Fix.** Analyzer version 4 folds `™`, `℠`, `🅪` and `🅫` to punctuation. `Rules::Previous` keeps the former folding, by which a restore decides
what an earlier release's holds covered, and by which those holds keep their former meaning.

**Cost.** Texts now gain terms in the reindexing, as files do, so a caller who is denied a word gets 503 for an outdated text too.

**Test.** `trademark_signs_are_punctuation` and `the_analysis_of_the_third_release_is_reproduced` in `crates/sealdex-client/src/tests/spellings.rs`.
