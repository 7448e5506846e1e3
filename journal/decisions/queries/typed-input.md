# Queries and labels as people type them

## Problem

A model tried about 170 query spellings on 510 contracts, and compared 2,800 random queries on the contracts and 1,863
opinions with a separate plaintext model in Python. After the changes below, none differs. The wrong answers all came from reading the input:

| Input | Got | Expected | Now |
|---|---|---|---|
| `bankruptcy NOT § 365` | 38, all with `365` | 218 | the operator skips the symbol |
| `"arbitration"OR"mediation"` | 1 | 206 | a quotation mark delimits an operator |
| `arbitration –"force majeure"` | 114, all with the phrase | 82 | refused |
| `terminate NEAR5 convenience` | 0 | 19 | refused |
| `arbitration or mediation` | 40 | 206 | 40, with a hint |
| `year: 1950..2000` | 779 | 522 | only the label range |
| Two `date:` ranges of days, over 11 years in all | too many words | an answer | days are not expanded to labels |
| `company` in a text with `com`, a soft hyphen, a line end and `pany`; or with a hyphen and an indented line | not found | found | joined; the opinions have about 2,300 such breaks |
| A wall on `client:o'brien`, a label `client:o’brien` | readable | hidden | both spellings are denied |
| A walled file is renamed, then `add --sync --delete` | readable, labels lost | hidden | the new ID inherits the labels |

## Options

Lower-case operators can be read as operators, refused, or searched as words. The first two break a pasted paragraph and
the released meaning of `a or b`. So they stay words, and `explain` adds a hint. A program that does not set `explain` gets none.

Apostrophes could be folded in the index. Adding the other spelling to the query needs no new index, and costs one term
only for a keyword that has an apostrophe.

A file that moves from one client's directory to another's keeps the first client's label too. That can hide too much, or
keep an old grant. Dropping the label removed it from walls and holds without a message, which is worse.

## Wrong guess

The comparison differed on about 2% of the queries, nearly all in recent opinions. The first guess was that only the plaintext
model was wrong, by not joining words across a soft hyphen. Correcting that showed that the analyzer did not join them either.
The first differences came from plain hyphens, which the analyzer joined and the plaintext model did not.

## Renames between stored paths

The first fix assumed that a rename leaves its old path empty and has a new path without a document. A model audit
showed three renames where that is false: onto a stored path, a swap, and an old path that gets a new file.
`add` now reads every document of the given directories before it uploads, and labels follow the bytes.
In the audit's 15 schedules, exposures fell from 9 to 6; `docs/reference/cli.md` lists those. The cost is one more get for each
stored file and one hash for each new or changed file, and has not been timed.
