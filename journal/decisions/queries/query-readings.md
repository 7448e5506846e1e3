# Queries that were answered, but not as meant

## Problem

`tag:responsive and not tag:privileged` selected the privileged documents, `"trade secret*"` ignored its star, `$500` and `5%`
ignored their symbols, `USC` missed `U. S. C.`, and an attachment dated its message. The hints that `journal/decisions/queries/typed-input.md` chose for
lower-case operators were not enough: changes by query and holds show none.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What is an amount | The symbol as a token: `$500` would find `$500,000`, in 121 documents of the trial data. The whole number with its symbol: 67, or 73 with `$ 500` and `$500.00` | One joined word over the number's tokens, so phrases and bare numbers still match |
| `5.0%` | Equal to `5%` gives 105 documents, distinct gives 103 | Distinct, as the required count says |
| `U. S. C.` | Join at the query: every short word becomes a phrase of letters. Join in the analyzer | The analyzer. Joined words may nest, so that `U.S. C.` keeps `us`. `v.` never joins |
| Holds of earlier releases | Rewrite the text once, or keep the old reading in the parser | A flag on the hold and `Syntax::Legacy`: no current query can name an attachment's date. So records keep those dates |
| `one, or, two` | Split the operator off in the lexer, which would change what stored holds parse to; or find it inside operands | Inside operands, and refuse. `and,` and `OR,` too, which were required words |
| `tag:b,c` | Match the label and each item, which could delete by a guess; or refuse | Refuse, also `tag:b, c` and `amt:1,000`: `matter:101,102` has the same shape |
| `'trade secret*'` as an argument | Words, as any argument with an operator; or a phrase | A phrase, so `--query` and `hold create` refuse it. After a label it stays a query |
| All members of a mailbox | Only dates; or parse the file again at each deletion; or store each member's parts and fields | Stored, as indexes. The whole query is evaluated on each member, and an undated member matches no date |

## Reindexing

Raising the analyzer's version made every word search wait for every file. Now a search waits only if an old document has the
number of one of its amounts, a second date in its range, or single letters that spell one of its words.

The first design searched old documents for the phrase of a word's letters. It was dropped before it was written: servers can
tell the 26 letter tokens apart by frequency, so it would have spelled short keywords to them. The rebuild of old runs adds one
term for each possible abbreviation instead, and a search asks for that term for every word, whatever its length.

An imported file without `extracted` was published first and read later, so it made everyone's searches wait. Answering without
it would be a partial result. The import now reads it before it publishes.

## Broad prefixes behind a wall

The limit on expansions counted hidden words, so its refusal was an oracle. Falling back to record checks above the limit only
moves the oracle to the limit on checks. Counting visible words needs a search for each word. So a restricted caller has no
limit on expansions, and a limit on an estimate from prefix lengths and the document count. The estimate's constants are guesses,
and a prefix of millions of Bates numbers passes it. The time of a search still grows with hidden expansions.

## Holds across a further change of the syntax

A stored hold must parse for ever, and cover what it covered. So it stores its `Syntax`, and the parser keeps the rules of each
release behind that value. The variants are ordered so that the former flag decodes as one, in the log and in backups; the table
has format 3. A form that is now refused with two spellings covers both, besides its earlier meaning. Storing the parsed tree
instead would tie holds to the index terms of one analyzer.

In one comparison with the third release's parser on 400,000 random strings, every meaning that it gave to the 208,042 that it
accepted as queries, and to the 228,810 that it accepted as older holds, is still among the stored query's meanings.
