# The grammar grows by extensions, and stored queries name their version

**Problem.** The language needed `subject:`, `cc:`, `bcc:`, `has:ocr`, finer ranges and many new refusals, while each stored hold, wall and key had
to keep its meaning. `client:a -subject:tax` would otherwise have released every message with that subject from a hold. Three grammars already shared one parser through
`Syntax` conditions in 17 files. A model review also found that a hold kept its documents across reindexing only if its *grammar* was old, so a change of the analyzer alone would have skipped that.

## Keeping stored meanings

| Option | Result |
|---|---|
| A fourth `Syntax` variant | Each `== Syntax::Current` becomes an ordering, in 17 files, and again in every release |
| Store the lowered query | Its terms are the analyzer's, so a hold would miss documents that a later analyzer indexes. One range is up to 4,096 terms in a table of 1 MiB |
| Store a syntax tree, and freeze a copy of the old grammars | The older grammars are defined by the fourth's refusals, and a stored rule by its heuristics for lists. So the frozen copy is nearly all of `query/`, 4,687 lines, and the lowering of an operand would still need a version. Not built |
| **Freeze the parser, and add extensions (chosen)** | No copy. `grammar.rs` maps a stored version to a list of functions that each widen one operand. A refusal is a pass that only new queries get, so it needs no version |

`frozen_grammars.rs` hashes the meanings of 9,030 queries as holds of three grammars and as rules. The fourth release computes the same hash.

The limit of this design: an extension cannot change precedence or lexing. That would need the tree.

A hold stores its grammar and its analyzer version. A wall or key stores its grammar only if that changes its meaning, so an ordinary wall
keeps its bytes and equals its copy in an older backup.

A delete compares the field's matches with the label's in one search for their symmetric difference. Two searches would differ under concurrent updates.

## Decimals and timestamps in ranges

The index has digests of whole labels, so a range can only list terms.

| Option | Result |
|---|---|
| One marker for each field, and a check of the record | Reads every record with a decimal, also for a wall |
| Terms of the whole part in the label's own field | Makes the array of a field such as `matter:1042.001` multi-valued, which takes the resident budget of `client` and `matter` |
| **Those terms in a derived field (chosen)** | `rate:12.50` also has `Rrate:12`. A run without such labels knows that the field is absent, and servers see nothing new. Derived fields get their arrays last |
| Let `date:2024-03-01T10:00Z` date its document | It would replace the file's own date, and take the document out of a stored hold or wall on that date. Such labels get terms for their day, month, year, decade, century and millennium instead, so an open range is at most about 80 terms (calculated) |

My first guess was that a range should also take `1042-01` for a month of the year 1042. That is a common matter number, and `1042-13` would not have matched, so only whole days count.

## Operators of other tools

The rules are by position: a symbol in a word, a word before a parenthesis, an upper-case connector between other words. A field such as `filename:pdf` has the form of a label,
so only names that are unlikely labels are refused. Refusing a name unless some document has that label would be exact, but a valid query would fail or not by the data, and each would cost a further search that servers see.
