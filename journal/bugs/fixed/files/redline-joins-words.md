# A struck word and its replacement are one word

Found by a model tester.

**How it showed.** A redline shows a struck `best` directly before an underlined `reasonable`. The index had only `bestreasonable`, without a warning,
for a PDF that was printed from tracked changes, and for a DOCX, DOC or RTF whose comparison is formatting.

**Cause.** No reader looked at strike-through, underlines or colors.

**Fix.** Each reader records the appearance of its runs, and `appearance.rs` adds up to three readings to the unchanged plain one:
a space wherever the appearance changes inside a word, the text without its struck runs, and the text without its insertions.
A space alone would find `best`, but neither `"best efforts"`, nor `$750` in a struck `500` before `750`, nor a word of which only a part changed.

An appearance counts as an insertion only in a text that has a struck run, and only if two of three cues hold: it is underlined, it is not in the usual color,
it is adjacent to a struck run somewhere. An underlined `not` in an ordinary contract is therefore never omitted.
In a PDF, a glyph is struck or underlined if a thin horizontal path crosses it or lies below it, and the cues are those of one page.

The fix covers PDF, DOCX, DOC, RTF, OpenDocument, PPTX, XLSX, XLS and HTML with elements or inline styles. A PPT cannot store strike-through, and OCR does not report it, so they have [another fix](scanned-redline-joins-words.md).
LibreOffice Calc can write `text-line-through-type` without a style, which the first version missed.

**Cost.** A word with two colors is also indexed as its fragments. With the fixes for tables, transcripts and note markers, the 547 public test files
yield 5% more words of text, lose no word and get no other warning.

**Tests.** `compared_document_has_both_versions_and_the_plain_reading`, `compared_web_page_has_both_versions`,
`printed_redline_has_both_versions_across_lines_and_pages` and `color_alone_separates_words_of_a_pdf` in `crates/sealdex-extract/tests/extract/formatted_runs.rs`.
