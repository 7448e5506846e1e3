# The query language

## Problem

Every token of a query was one keyword. On the 510 contracts of CUAD, `arbitration NOT mediation` returned 40
contracts, all with "mediation", and `"force majeure"`, `365(n)` and `indemnif*` returned none. Nothing gave an error.

## One tree

The parser lowers each operand to index terms at once. A phrase becomes its words and a `Check` leaf, which the planner
treats as unknown in three-valued logic. So the planner, the tail, holds and access rules share one type, and a new
operator touches only the parser. Labels and words still share their terms, so a plain keyword is one list. A document with text
marks each label that is not also its word, which keeps `résumé` from matching the label `resume`.

The parser is written by hand, because most of its work is deciding what a character means: `12(b)(6)` against `NOT(a)`,
`10:45` against `client:acme`, `(30)-day` against `-draft`.

## Results on the contracts

| Query | Literal text search | Sealdex | Difference |
|---|--:|--:|---|
| `arbitration NOT mediation`, `arbitration OR mediation` | 156, 206 | 156, 206 | |
| `"force majeure"` | 217 | 218 | one heading reads `FORCE-MAJEURE`, and a phrase spans punctuation |
| `arbitration -"force majeure"` | 82 | 82 | |
| `Pfizer, Inc.` as one argument, `365(n)` | 3, 25 | 3, 25 | as two terms, `Pfizer, Inc.` has 4 |
| `$1,000,000` | 55 | 66 | `$` is punctuation. Of the 11 others, `US$ 1,000,000.00` and `USD 1'000'000` are dollars too; the rest are shares, units, RMB or table cells |
| `third-party`, `indemnif*`, `terminate w/5 convenience` | 392, 369, 19 | 392, 369, 19 | |

## Decisions

- **`a b OR c` is refused.** Tools disagree on it, and `client:acme lease OR rent` under the usual precedence would
  return other clients' documents. With an explicit `AND`, the usual precedence applies.
- **Pasted text.** I pasted 4,613 paragraphs of the contracts, with and without quotes. The first parser refused 98 of the quoted ones,
  mostly because contracts quote their defined terms, so quotes may now nest once. 45 have an odd number of quotes and stay refused.
  Without quotes 596 were refused, for `a)`, ` - `, `*` or an upper-case `OR`, and page numbers such as `-2-` silently excluded
  the document. Those are now text.
- **Naming unmatched terms costs one search for each term,** and shows servers that the result was empty. The vocabularies could answer
  without a message, but they hold no labels and would reveal words behind a wall. So the API does it only on request.

## Access rules

`--deny 'matter:a|matter:b'` was one keyword that no document had. Refusing such input would have left stored keys and labels
leaking, and made old backups unrestorable. So a denied keyword covers every reading, and a label such as `client: acme` is
also indexed as `client:acme`. A wildcard has no finite reading: it is refused, and a stored key with one permits nothing.

## Outdated documents

The first design let whole words pass while documents were outdated, since the old words can be folded without the content.
A test showed the flaw: the extractor changed too, so a file can gain words, and a phrase of such words did not even wait. Words
now wait for outdated files, though not for outdated texts, and `allow_outdated` restores the old answers during a long upgrade.

A search reads one counter before and after it runs, and does more only if a snapshot in between had an outdated document.
The work list is an index term, so it needs no checkpoint. A reindexed document keeps its old words: a rule may deny one that the
new extractor no longer produces.

Upgrading 22,374 documents (the contracts, the opinions and 20,000 short texts) on 3 servers and 2 gateways, until a phrase was answered, took
111 s with one batch at a time and 53 s with eight, in a development build at a load average of 80. A release build took 59 s with one batch.
