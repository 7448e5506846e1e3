# The export archive, and the page's replacements and sign-out

## An archive that streaming readers accept

Java's `ZipInputStream` rejected the export: a stored entry whose size follows its content has no detectable end.

| Option | Outcome |
|---|---|
| Stored, with the CRC in the local header | Records have no CRC, so each file of up to 1 GiB is read twice or spooled as plaintext. Not built |
| DEFLATE level 1 in `zip` | One line, but the response length would reveal how well the content compresses. Not built |
| DEFLATE level 0 in `zip` | The first guess. The crate's lowest level is 1 |
| DEFLATE level 0 through `rawzip` and `flate2` | Chosen |

Files get noon of their date. A `date:` label is midnight UTC, which is the previous day in America.

## Formulas

Quoting every cell does not help: with `;` as the separator, only a row's first quote opens a field. The line breaks
between labels then start rows too. So the apostrophe goes after every common separator. `Acme - Lease` and `amt:-5` are
left alone, because they are common, and `:` is no preset separator. The test splits the text; no spreadsheet was run.

## Replacing a file on the page

Dropping the stored labels could remove a wall. Comparing only labels with the same prefix misses `client:acme` against
`matter:globex-1`, and labels without a prefix. So a file is replaced only if one set of labels contains the other.

## Sign-out

A `BroadcastChannel` misses a tab that is closed or on another page, and whose `sessionStorage` the browser restores. The time
of the last sign-out in `localStorage` reaches those too. Each tab revokes its own token.
