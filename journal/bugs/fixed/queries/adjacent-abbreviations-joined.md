# Two dotted abbreviations in a row became one phrase

Found by a model tester.

**Symptom.** `S.E.C. F.T.C.` missed a memo that names both, and `memo -S.E.C. F.T.C.` excluded nothing.

**Cause.** The rule that joins `U. S. C.` joined all adjacent operands of dotted letters.

**Fix.** An abbreviation of three letters or more is a term of its own, and a joined one has at most one part of two letters,
as in `U.S. C.`.

**Rejected.** Allowing one part of any length would still join `S.E.C. U. S. C.`.

**Tests.** `adjacent_abbreviations_are_separate_terms` in `crates/sealdex-text/tests/query_readings.rs`.
