# File formats, OCR and parser isolation

The first release read five formats, and lost text silently in four of them. Phrase search added a requirement: words
have to come in reading order. All times are from a shared machine at a load of 50 to 140.

## Libraries

Recall of the references' distinct words on 547 public test files (`experiments/extraction/recall.py`). In parentheses:
files that lose over 1% with no error or warning.

| Format | xberg 1.3 | Specialized library | Chosen | Result |
|---|--:|---|---|--:|
| PDF | 96.9% (17) | see `journal/decisions/files/file-extraction.md` | hayro, own layout | 98.0% (6) |
| DOCX | 98.5% (20) | office_oxide 99.1% (14) | own XML pass | 99.5% (9) |
| DOC | 96.6% (8) | office_oxide 97.8% (6) | office_oxide | 97.7% (0) |
| XLS | 53.0% (5) | calamine 53.0% (5), office_oxide 84.9% (3) | office_oxide, ssfmt | 85.2% (0) |
| XLSX | 80.8% (3) | calamine 78.8% (4), office_oxide 98.4% (2) | office_oxide, ssfmt | 100% (0) |
| PPTX | 83.4% (8) | office_oxide 90.1% (6) | office_oxide and the XML pass | 96.1% (5) |
| RTF | 98.1% (5) | rtf-parser 59.5% (19) | own | 98.9% (4) |
| MSG | 94.9% (1) | msg_parser 58.3% (4), plain body only | cfb, compressed-rtf | 95.2% (1) |
| ODT | 97.4% (4) | | own XML pass | 98.8% (2) |
| All | 90.4% (166) | | | 96.9% (38) |

xberg ran with its default settings and took 25 CPU minutes to compile; the four small libraries took 5.5 together.
Its figures count only the content that it returns, not metadata, which understates it on mail.

- **I first gave DOCX to office_oxide,** for its list model. It drops ruby text, and the numbers that I rendered from that
  model were wrong: `1..` for `1.5.`, and none on headings. Computing them from `numbering.xml` matched LibreOffice, but for
  a restarted sublevel. The DOC list model has no reliable numbers either, so a DOC warns if they exceed 1% of its words.
- **My spreadsheet reference was wrong at first.** It exported raw values, which made office_oxide look no better than
  calamine. With displayed values, its one real gap showed: every date is ISO. ssfmt adds the displayed form.
- office_oxide's plain text inserts `[Notes]`, which would match a search for `notes`. I render its document model instead.
- office_oxide 0.1.17 held the workspace's `aes` at a version without VAES. 0.1.16 gives the same recall.
- mail-parser accepts a boundary inside a line and decodes a part by its label. It now parses only headers.

The 38 remaining files differ where the reference is wrong: undecoded base64 and uuencoding (3), wrong character sets (9),
mirrored text (1), recomputed fields (2), and words glued to a note mark or a neighbour, or cut by a line (23).

## Two readings

A hyphen at a line end, a superscript, a column break and a tracked change each have two readings. Guessing misses
documents, and indexing the whole text twice doubles the token stream. Parsers write both, and only passages with a word
triple that the first reading lacks are added. On the public files that adds 46% to PDF text (with the OCR of pictures),
17% to mail and 1% to DOCX. The price is a rare extra match, such as a phrase across two table cells. On contract text
converted to 16 formats, every five-word phrase survives; after rasterizing and OCR, 99.4% do.

My first rule for letter spacing joined `pay a b c fee` into one word. Two closed gaps in a row now mark an ordinary word.

## OCR

I considered recognizing only pages whose glyphs cover little of the image. A scanned form with typed entries would pass
that test and lose its printed text, so only an invisible text layer exempts a page. Pages are rendered, because scanners
store strips and masks. Detecting rotation cost 5.9 against 4.8 CPU seconds in one run on a dense page; I kept it, since a
sideways exhibit otherwise yields nothing.

## Isolation

| Option | Outcome |
|---|---|
| Another user, or namespaces | not tried: they need root or user namespaces, which containers often refuse |
| Landlock alone | needs Linux 5.13, and leaves signals and most sockets open on older versions |
| **A seccomp allowlist without `open`** | needs no privilege; the parser reads only standard input |

tesseract must open libraries, so the parser returns each image to the gateway, which starts tesseract under Landlock and a
longer allowlist. The filter answers ENOSYS, because glibc only then falls back from `clone3` to `clone`, whose flags it can check.

3,000 public files with 1 to 20 random bytes changed crashed no parser; the slowest took 1.4 s. Resaving samples with other
encodings and line ends found that mbox and iCalendar failed with bare CR, which is fixed.

## Text for the web page

The record has only folded tokens. Storing readable text would enlarge every file document for the few that are read, so the
gateway extracts again on demand: 31 ms for a PDF of 5,000 words and 180 ms for 50,000, through HTTP in a development build.
An excerpt runs no OCR and falls back to the tokens. Marks come from the evaluator that decides phrases.
