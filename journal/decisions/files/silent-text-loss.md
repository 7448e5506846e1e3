# Text that was lost without a warning

**Problem.** 22 of 89 cases written after public bug reports failed with no warning. All 89 are now found; only the two
ZIP files with legacy names also warn. Figures are single runs of a development build on a busy machine.

| 547 public files | Before | After |
|---|--:|--:|
| Recall against the references | 95.83% | 95.83% |
| Distinct words that only this build finds | 1 | 753 |
| Files with a warning | 85 | 84 |
| CPU seconds | 67 | 187 |

The references run no OCR and omit page headers, so they cannot show the gain; some of the 753 are OCR noise. The one
lost word came from numbering the styles in `stylesWithEffects.xml` as if they were paragraphs. Comparing the two builds
word by word found a regression that recall did not: configuring mail-parser had dropped the `List-*` headers.

**The cost is OCR.** Each small picture starts tesseract, and a shaded page is read twice. I accepted 2.8 times the CPU on
this picture-heavy set, because the alternative was a warning on every message with a logo, which nobody would read.

## Scans

tesseract uses one threshold for a page, and tolerates little skew. Replacing the image by a normalized one could lose what
is read today, so the normalized image is a second pass, which runs only if the global threshold fails to separate 150
pixels of ink from their background. Distinct words missed on a generated, noisy JPEG page of 40:

| Page | Before | After |
|---|--:|--:|
| Clean (no second pass), or tilted by 3° | 0 | 0 |
| One pale line | 2, silently | 0 |
| Tilted by -12°, or by 35° | 40 | 0 |
| Tilted by 97° | 4, silently | 0 |
| Upside down, tilted and highlighted | 2 | 0 |

I had assumed that tesseract handles white text on a dark band. It dropped that line silently, also in the second pass, so
light strokes in large dark areas are isolated for a third. The thresholds were set on generated pages, not on real scans.

tesseract exits with 0 at a TIFF page that it cannot decode. Counting its pages would only give a warning. Rewriting two
pointers makes each page a file of its own, so later pages are still read, and in parallel.

## Undeclared Windows-1250

Files of two translated program messages, 50 for each language, in which every word is found:

| Rule | cs | pl | hu | hr | Extra words in Windows-1252 files |
|---|--:|--:|--:|--:|---|
| Windows-1252 wins ties | 1 | 0 | 12 | 6 | none |
| Also index the detector's unbiased guess | 49 | 45 | 34 | 46 | `naïve œuvre` gave `naďve śuvre` |
| Also that and Windows-1250, if the letters fit no Western language | 49 | 48 | 44 | 46 | in 0 of 250 |

Slovene rose from 3 to 45, Slovak from 35 to 49 and Turkish from 0 to 50. But a short text whose only such letter is `č`
passed for French. So the alphabets are gone: the detector is asked once for each of several top-level domains, and every distinct
reading is indexed. Files that lose a word, of 100 for each language:

| Rule | cs | pl | hu | hr | sl | ro | tr | lt |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Western alphabets | 3 | 4 | 12 | 9 | 19 | 62 | 3 | 50 |
| The guesses for `cz` and for no domain | 0 | 0 | 0 | 0 | 0 | 0 | 3 | 48 |
| **Also for `tr` and `lt`** | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 18 |

The cost is misspelled extra words in Windows-1252 files, which are indexed with their context but not displayed. Before accents
are folded, they add 6% to the distinct words in French, 10% in Italian, 8% in Swedish, 2% in Spanish and 0.1% in German. Russian and Greek get none.

## Dates

mail-parser's date parser reads past a zone of one or two letters, and accepts one order of fields. Dates now have their
own parser. It refuses an unknown word, because the French `mar., 4 avr.` would otherwise be the 4th of March.

## Truncated members and characters

A model audit found that a ZIP member over 256 MiB was not indexed at all. Parsing its first 256 MiB caused two further faults. Its words exhausted the file's
limits before later members, so it is now read last; a nested gzip file still can, since only the ZIP's directory gives a size. And a truncation inside a UTF-8
character made the whole line pass for a legacy encoding.

| A line that ends inside a UTF-8 character | Truncated gzip files that lose a word, of 40 | Short legacy files that became wrong, of 291 chosen to be ambiguous |
|---|--:|--:|
| Is in a legacy encoding | 9 | |
| Is UTF-8 if it has any non-ASCII character | 0 | 27, such as `JOSÉ’s café`, with no warning |
| **Is UTF-8 with 16 such characters, and is otherwise indexed as both** | 0 | 0 |

No other threshold was tried. Parts of Office files have no alternative decoding, so one below the threshold is still misdecoded, with a warning.
