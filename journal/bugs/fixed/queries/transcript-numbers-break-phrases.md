# A deposition loses its phrases at every line end

Found by a model tester.

**How it showed.** A phrase on two lines missed a PDF in which several spaces follow `Q.` or middle dots pad the numbers,
and a plain-text transcript with a time at the end of each line. There was no warning.

**Cause.** The text after `Q.` was taken for a second column, and only the reading by columns lacked the line numbers.
The PDF reader did not know the dots, and neither reader knew trailing times.

**Fix.** The rows of each PDF page, after the last ten of the previous page, also pass through `list_unnumbered_readings`, which reads plain text and scans.
That function [adds a reading](spoken-time-breaks-transcript-phrase.md) without trailing times if at least three lines have one. Pages with columns are also joined in drawing order.

**Tests.** `phrases_span_the_lines_and_pages_of_a_deposition` and `phrases_span_the_times_at_the_ends_of_transcript_lines` in `crates/sealdex-extract/tests/extract/reading_order.rs`.
