# The index of format 9 against the released one

A model that wrote none of the index ran seeded queries over HTTP against clusters of three servers. Queries were drawn from spans of the texts: words, labels, alternatives, exclusions,
phrases, prefixes, chained proximities, ranges and dates. The texts were opinions, contracts, passages of both, and 1,545 generated ones with CJK, hyphenated line ends,
abbreviations, no words, or up to 140,000 words. The scripts were not kept.

| Comparison | Documents | Queries | Differences |
|---|--:|--:|--:|
| `d5e956bc` against the default settings, no segment, no resident lists, and three gateways with different bounds | 6,725 | 3,097 each | 0 |
| The same with segments, after deleting a third, during and after `compact` | 4,483 | 2,000 each | 0 |
| `d5e956bc` upgraded in place: before the rewrite, during and after it, during a key rotation, and restored | 6,725 | 3,097; 3,000; 1,800; 1,500 | only ranges, which now find decimals |
| `d5e956bc` against one segment of passages | 140,000 | 1,500 | 0 |
| `53fc523b` against the faster analyzer: exported analyses, then searches, of random Unicode texts and 153 files | 20,162 | 2,996 | 0 |
| Ranked, sorted and faceted replies against the plain one and a plain count; pages beside updates and merges | 6,725 | 708; 504 | 0 |
| Sizes of the messages to servers with ranking, facets or a field order, against those of the count | 6,725 | 250 | 0 |
| Whole replies under nine rules, after adding, merging, deleting and purging 15,241 hidden documents | 13,450 | 1,782 in 6 states | 0 |
| Stemming: a superset of the exact matches, and equal before and after `compact` | 2,500 | 900 | 0 |

Queries with a range of decimals were left out of the comparisons with `d5e956bc`.

**What it found** was in the query language and not in the index: [holds and walls ignored forms of searches](../bugs/fixed/access/hold-ignores-word-forms.md), `date.year:2020` and `has:*` matched nothing,
`100€` sorted as text, and [a range misses a month](../bugs/fixed/queries/range-misses-month-label.md).

**The memory of one long text.** A merge of one text of 6.3 million tokens raised a fresh gateway's peak by 177 to 404 MiB, which is 30 to 67 bytes a token, with a budget of 6 GiB. The most was for
random pairs of 16,000 words. The admission check counts about 11 bytes a token for the build, and no longer counts distinct pairs.
