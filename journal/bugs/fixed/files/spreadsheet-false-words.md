# A spreadsheet was found by words that it does not display

Found by a model tester.

**How it showed.** A duration such as 36:00 was found by `1900`, a chart by `title`, and a comment by `A1`.

**Cause.** The library's rendering has labels, and writes every time as a date.

**Fix.** The text is built from the cells and strings, and times have their own format. Dates keep their ISO form beside the
displayed one. The formats of text cells, the captions of buttons and the headers of chart sheets are now indexed too.

**Test.** `crates/sealdex-extract/tests/extract/workbooks.rs`.
