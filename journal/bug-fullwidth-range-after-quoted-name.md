# A fullwidth range after a quoted label name matches nothing

**Status.** Open. A model tester found it; b6d62bf has it too.

**Symptom.** `"matter no":１０４０．．１０５０` misses `matter no:1042`, although the range works after a plain name.

**Cause, by reading.** `QuotedNameLabel::is_range` tests the source before normalization.

**Test.** Those in `tests/known_bugs` with the marker `fullwidth-range-after-quoted-name`, which are expected to fail.
