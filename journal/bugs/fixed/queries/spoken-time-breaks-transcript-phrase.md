# A spoken time at a line end broke a transcript's phrases

Found by a model tester. The fix of [phrases in video transcripts](transcript-numbers-break-phrases.md) caused it.

**How it showed.** If three lines of testimony ended with a time, `"10:42:15 in the evening"` was missed, and `"at in the evening"` matched.

**Cause.** `line_numbers.rs` removed the times from its only reading.

**Fix.** Text, PDF and scans have the reading with the times, and another without them. If [all times](sparse-timestamp-breaks-phrase.md) follow a word such as `at`, and no two are on adjacent lines, those that [the next line completes](timestamp-after-at-breaks-phrase.md) are spoken, and are in both.

**Rejected.** Requiring a time on most lines would lose the phrases of a transcript that stamps only some.

**Cost.** A video transcript has one more reading to index. A page of a scan is joined to the next as written and in the likelier reading only.

**Test.** `a_time_that_ends_a_transcript_line_is_part_of_its_phrases` in `crates/sealdex-extract/tests/extract/two_readings.rs`.
