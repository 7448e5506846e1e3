# Record format 4 and analyzer 5

**Problem.** `subject:`, `cc:` and `bcc:` were read as labels, and nothing showed which text came from OCR.

## Every difference from analyzer 4

Text is tokenized as before, so the analysis of a document without a file is unchanged.

| Difference | Where |
|---|---|
| Words with the tags `J`, `D` and `E`, for subjects, copies and blind copies | `Analyzer::add_mail_fields`, only from version 5 |
| The terms `M:ocr`, `M:zoneless-dates` and `Z:NAME` | From fields of the record that only the new parsers set |
| More words: escaped UTF-8, formatted runs, HTML in values, base64 files, character references, mail labels | Parsers |
| More senders and recipients: Punycode, ` at `, `>From:`, `Delivered-To`, encoded words inside a word, envelope lines | Parsers |
| More dates: envelope lines, repeated dates, cover sheets. Other days in a [time zone](time-zone.md) | Parsers |
| More warnings: a guessed encoding, a removed attachment, differing dates | Parsers |

Parsers have no versions. Reindexing keeps the words and fields that only the earlier ones found.

## Where the fields are stored

Adding them to `FileFields` would have changed bytes in the middle of released records, backups and the hashes of exports, and needed a frozen copy of the type for each.
They are trailing fields of the record's details instead, and `ExtractedText` omits them while they are empty, so the hash of a released export stays valid.

## Choices in the parsers

- A recipient that only `Delivered-To` names is in `to:`, but not in `bcc:`: a list or an alias gives the same header.
- JSON arrays are joined only if they mix strings and objects, or have a space at the edge of a run, and never across an object with a sender or a time. Joining all arrays would make phrases across messages. The reader builds no tree.
- A base64 value of an unknown format gives a warning from 8 KiB. Below that it is usually a signature.
- The first version warned of a guessed encoding although a vCard property, a page's `meta` or a MIME part had declared one. Three existing tests showed that.
