# Word forms by rewriting the query

**Problem.** An exact word misses 11 to 28% of the documents that have an inflection of it.

| Option | Consequence |
|---|---|
| A keyword for each stem, with families that are wholly resident or stored | One token and all of Snowball's family. But phrases still need the forms, so also a vocabulary, and the resident set must follow families. Not built |
| The forms in the runs' vocabularies | Exact, but a run or an update after the plan can have a new form, so the plan would depend on the snapshot. Not built |
| **The forms that endings give and Snowball confirms** | No format changes. The tail, phrases, proximity and excerpts work as for any OR, and so do the cost and the leakage |

A prototype in Python, on the words of 1,863 opinions and 510 contracts. The share is of the documents of the typed word's Snowball family, the word itself included.

| Endings | Forms a word | Share |
|---|--:|--:|
| Inflections | 6.3 | 78.5% |
| Four rows with common derivations; only the longer splits of a word | 16.3 | 93.3% |
| The same with every split | 19.0 | 94.1% |
| One row of 43 endings | 32.8 | 93.5% |

One long row lost `have` and `use`, whose roots are no words. Taking only the longer splits lost `considered` for `consider`. The product takes every split, without `er` and `ent`, which name other things, and with a row for `reasonably`.
Inverting all of Snowball's rules was not tried: its steps combine, and every form costs a probe. `docs/guides/searching.md` has the rule and the measured share. Only English was measured.

The forms of a word rank as one term. As separate alternatives, the rarest form would have the highest weight.
