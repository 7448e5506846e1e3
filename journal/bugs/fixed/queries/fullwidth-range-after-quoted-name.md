# A fullwidth range after a quoted label name matches nothing

Found by a model tester.

**Symptom.** `"matter no":１０４０．．１０５０` misses `matter no:1042`, although the range works after a plain name.

**Cause, by reading.** `QuotedNameLabel::is_range` tests the source before normalization.

**Fix.** It tests the normalized label.

**Test.** `a_range_after_a_quoted_name_is_read_or_refused` in `crates/sealdex-text/tests/query_readings.rs`.
