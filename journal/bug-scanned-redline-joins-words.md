# A scanned redline had a struck word and its replacement as one word

Found by a model review. **Fixed for whole words. A change inside a word of a scan is still open.**

**How it showed.** A scan shows a struck `best` directly before an underlined `reasonable`. The index had only `bestreasonable`, often without a warning, so a search or a hold on either word missed it.
A PPT with an underlined or colored insertion had the same word. The PDF from which the picture was rendered [had both versions](bug-redline-joins-words.md).

**Cause.** tesseract reports no strike-through, underline or color, and the PPT reader recorded no appearance.

**Fix.** `scan/redline.rs` finds thin lines that cross letters, in any orientation. Such a page is read three more times: without the struck text, and without the replacements, both with and without the lines.
These readings only add to the first. A PPT, which cannot store strike-through, gets a reading with a space wherever the underline or the color changes.

Eight pages of court opinions in five fonts got ten replacements each. Each page was read as rendered, as a tilted and noisy scan of 200 dpi, and turned. The phrases have one word on each side of a replacement:

| | Later version, of 240 | Earlier version, of 240 | Pages with a warning, of 24 |
|---|--:|--:|--:|
| Before | 0 | 0 | 19 |
| After | 237 | 210 | 19 |

**What failed.** Removing a line also removes the bar of an `e`, hence the reading with the lines. Serifs and touching letters gave lines on most ordinary pages when both directions were searched.
So only the direction of the text is, and a page needs one line that is long or precedes an underline.

**What remains.** The erased text leaves a gap, so a struck `six` and an inserted `nine` before `teen` do not give `sixteen`. Moving the rest of the word would close it; that needs the pieces of a tilted line merged, and is not built.
The earlier version keeps an insertion that is not adjacent to struck text, and all but the first word of one without an underline. OCR can misread any word.

**Cost.** A page with such a line takes four passes of OCR instead of one, and has four times the text. Of 106 pages of public test files, 15 have one, mostly a false one in small print, a form or Chinese.
A false line can add the fragments of one word. The search for lines takes about 13 ms on an ordinary page.

**Tests.** `scanned_redline_has_both_versions_in_any_orientation` and `scanned_redline_of_one_digit_or_with_the_insertion_first_has_both_versions` in `crates/sealdex/tests/extract.rs`, and
`underlined_insertion_of_a_ppt_is_a_word_of_its_own` in `crates/sealdex-text/tests/extract/formatted_runs.rs`.
`test_scanned_redline_inside_a_word_has_its_earlier_version` in `tests/known_bugs/test_files.py` is marked as expected to fail.
