# A scanned redline had a struck word and its replacement as one word

Found by a model review.

**How it showed.** A scan shows a struck `best` directly before an underlined `reasonable`. The index had only `bestreasonable`, often without a warning, so a search or a hold on either word missed it.
A PPT with an underlined or colored insertion had the same word. The PDF from which the picture was rendered [had both versions](redline-joins-words.md).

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

**A change inside a word.** The first fix erased a replacement up to the next space and left a gap, so a struck `six` and an inserted `nine` before `teen` did not give `sixteen`.
Now the pieces of a tilted line are merged, a replacement ends with its underline, and the start of the word moves across the gap. On generated pages in five fonts, as rendered and as tilted scans of 200 dpi:

| Phrases found | Part of a word, later version, of 80 | Earlier, of 80 | Whole word, later, of 50 | Earlier, of 50 |
|---|--:|--:|--:|--:|
| First fix | 34 | 17 | 47 | 50 |
| Now | 70 | 69 | 47 | 50 |

Moving a word to the comma after its replacement lost two phrases, so a remainder that narrow stays.

**A space before the insertion.** A model tester found that the earlier version kept an underlined `$650,000` that followed a struck `$400,000` and a space, so `"is $400,000 payable"` missed.
An underline may now begin one space before or after the line. Such pages give 50 of 50 earlier phrases, and 49 with the insertion first. The table's figures did not change.

**Limits.** OCR misreads struck letters, and a line can merge with the bar of an adjacent `e`. The earlier version keeps an insertion that is over a space away from struck text, and all but the first word of one without an underline.
Letters after a line without an underline count as a replacement. So every file with detected struck text gets a warning.
A line can also go undetected, above all [a short one](../../open/short-struck-word-is-undetected.md): with twice the noise, none of those 10 scans had one, against 2 before the rule below. All 10 had the warning of uncertain words.

**Cost.** A page with such a line takes four passes of OCR instead of one, and has four times the text. The search for lines takes about 13 ms on an ordinary page.
Of 119 pages of public test files, 2 have struck text and 8 had a false line. Now a line of text must also end below the line, which leaves 6: a chart, music, Chinese, white on black, and the bar of an `e`. Of 60 generated ordinary scans, one had a false line, and none has now.
The versions caused [two more bugs](redline-versions-displace-pages.md).

**Tests.** The five tests with `redline` in their names in `crates/sealdex/tests/extract.rs`, and
`underlined_insertion_of_a_ppt_is_a_word_of_its_own` in `crates/sealdex-extract/tests/extract/formatted_runs.rs`.
