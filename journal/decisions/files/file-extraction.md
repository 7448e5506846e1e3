# Text extraction

A file whose text is read wrongly is missing from results, so silent misreads matter more than errors.
Times are single runs on a busy 32-core machine. `journal/decisions/files/file-formats.md` continues this entry.

## PDF library

I started with pdf-extract. It looked fine: on 20 contracts printed by LibreOffice and by Chromium, it missed
1 and 0 of the 24,208 distinct words of the source texts. Nine manuals from Debian packages (1,217 pages from
pdfTeX, xdvipdfmx, Ghostscript and FOP) showed otherwise: the Ghostscript one gave `acommand` and
`anindexedarray`. Its source also ignores the `'` and `"` text operators. I wrote `layout.pdf` with such
cases and compared three libraries, with `pdftotext` as the reference (63,316 words).

| Library | Missing | Missing in the Ghostscript file | Extra | Time | Wrong in `layout.pdf` |
|---|---|---|---|---|---|
| pdf-extract 0.12 | 413 | 119 | 4,563 | 14.5 s | `'`, rotation, footnote mark, form field |
| pdf_oxide 0.3 | 1,572 | 114 | 3,658 | 26.9 s | rotation, footnote mark |
| **hayro-interpret 0.10, own word gaps** | 315 | 6 | 3,285 | 2.6 s | letter-spaced heading, since fixed |

The reference is imperfect: in the one file whose misses I listed, all 119 contain a digit, as when
`pdftotext` attaches a footnote number to its word. pdf_oxide ran without the rejoining of hyphenated words,
which probably inflates its misses. It also took 14 CPU minutes to compile.

hayro gives only glyphs and positions. Measuring each gap in the previous glyph's own coordinate space
handles rotation and scale in a few lines. HTML, DOCX and EML versions of the 20 contracts lose no word.

## Isolation

The first design isolated only PDF. But 200,000 nested `message/rfc822` parts (6 MB) overflow the stack with
mail-parser, despite the depth limit in my own traversal, and `catch_unwind` cannot catch that. Every
format but plain text now runs in a child process, which streams its text so that a crash keeps what came
before. A contract takes 21 ms as DOCX and 43 ms as PDF, against 15 ms as text, all including process start.

I changed 1 to 20 random bytes in 800 copies of four files. None crashed a parser, and the slowest took 56 ms.
The words changed without a warning in 0 of 200 DOCX files (ZIP has checksums), 5 of 200 emails and 64 of
400 PDFs. hayro skips damaged content without reporting it. This remains open; truncation is detected.

## Legacy encodings

I encoded 625 short sentences, each with two accented words, in Windows-1252.

| chardetng setting | Misread | Russian and Japanese sample | Polish sample |
|---|---|---|---|
| no hint | 28 (as Windows-1250 or ISO-8859-4, for example) | right | right |
| **a Western top-level domain** | 0 | right | wrong |

Windows-1252 is the promised encoding, so it wins the tie. The detector ran at 7 MB/s, so it sees only
lines that are not valid UTF-8, and at most 16 KiB of them.

Text, Markdown and HTML samples gave the same words in every other encoding and line end that I tried. An
email with bare CR line ends is reported as damaged. Terminal colour codes attach to the following word (`32mzoë`); I left that.
