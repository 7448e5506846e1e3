# A range misses zero-padded labels

Found by a model tester.

**How it showed.** `month:8..11` returns `month:10`, but not `month:08`.

**Cause.** `query/range.rs` lists the values in the width of the first only.

**Fix.** A range whose first number has no leading zero also lists each value in every width up to that of the last number, and at least in
width 2. Stored holds keep both meanings.

**Cost.** At most 1,110 more terms in a range.

**Test.** `a_range_matches_padded_numbers` in `crates/sealdex-client/src/tests/spellings.rs`.
