# A transcript's timestamp after `at` broke a phrase

Found by a model review.

**How it showed.** If every timestamp of a text or a page followed a word such as `at`, and no two were on adjacent lines, phrases across them were missed without a warning.
So were those across any timestamp of a text with fewer than three.

**Cause.** Those times looked spoken or accidental, so `line_numbers.rs` added no reading without them.

**Fix.** One time suffices for that reading. It keeps only a time that the next line completes, as in `at 10:42:15`, `in the evening`, and only if the text has no certain timestamp.

**Cost.** A phrase can also match across another spoken time at the end of a numbered line.

**Test.** `a_lone_timestamp_does_not_break_a_phrase` in `crates/sealdex-extract/tests/extract/two_readings.rs`.
