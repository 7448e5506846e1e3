# Some forms of timestamps and line numbers broke a transcript's phrases

Found by a model tester.

**How it showed.** Phrases were missed at each line end if the timestamp followed the line number or had brackets or `a.m.`, or if the numbers were written as `5.` or `5:`.

**Cause.** `line_numbers.rs` knew only a bare time before the number or at the end of the line.

**Fix.** The reading without timestamps also omits these forms, and the reading with them remains. `5.` and `5:` are line numbers only in a text where one precedes a `Q.`, since they usually number a list.

**Not changed.** Typed line numbers in RTF or HTML are text. The manual lists this reading for PDF, scans and plain text.

**Test.** `a_phrase_continues_after_each_form_of_timestamp_and_line_number` in `crates/sealdex-extract/tests/extract/two_readings.rs`.
