# Text lists

**Problem.** Each candidate of a phrase or proximity was a read of its record, of 30 KB. That made `text` searches move megabytes, showed servers
the matches, and needed limits on counts. `crates/sealdex-scheme/src/segment/text/mod.rs` describes the lists that replaced it.

## Before and after

`experiments/text-lists/measure_queries.py --generate 47000` (formerly `word-pairs`): one full segment on one server, before on commit d8efb44.
KB / calls / CPU ms of a search, on a shared machine.

| Form | 20 IDs, before | after | With the count, before | after |
|---|--:|--:|--:|--:|
| Phrase of 2 | 1,733 / 57 / 17 | 5 / 2.9 / 0.8 | 69,137 / 2,297 / 602; 2 of 29 refused | 5 / 2.9 / 0.7 |
| Phrase of 5 | 6,182 / 203 / 45 | 18 / 3.3 / 0.9 | 13,681 / 452 / 126 | 19 / 3.2 / 1.0 |
| Phrase of 150 | 279 / 10 / 6.6 | 191 / 7.5 / 5.0 | 281 / 10 / 6.4 | 181 / 4.6 / 4.2 |
| No match | 289 / 6.9 / 3.6 | 0.9 / 2.1 / 0.7 | the same | the same |
| Phrase of 3 by date | 2,980 / 96 / 30 | 16 / 3.1 / 1.3 | 14,594 / 482 / 138 | 16 / 3.1 / 1.3 |
| `w/5` | 35,779 / 1,190 / 298 | 102 / 4.6 / 3.0 | 187,090 / 6,221 / 1,518 | 516 / 3.7 / 16 |
| `w/5`, unrelated | 48,467 / 1,608 / 367 | 151 / 4.8 / 4.0 | 123,888 / 4,112 / 941 | 316 / 3.6 / 9.7 |
| Prefix of 5 | 19 / 2.0 / 1.4 | 13 / 3.0 / 1.1 | the same | the same |
| `co*` | 2,807 / 2.5 / 45 | 23 / 3.1 / 2.0 | the same | the same |

Slow forms stopped after 10 s, so their "before" has as few as 10 searches. Where both ran the same searches, the total matches are equal.

What got worse: a prefix takes one more round, and one of over 6 letters up to three. A phrase of 150 words in the 1,863 opinions moves 80 KB instead of 37.
The import took 118 CPU seconds before, 166 with the lists, and 143 after `journal/decisions/index/long-documents.md`.

## Decisions

These alternatives were compared by calculation, not built.

| Question | Choice | Rejected |
|---|---|---|
| Counts of phrases with a common pair | Lists for 3 and 4 words around any phrase with 32,768 occurrences | Pairs only: `of the` is 130 MB at 3,000,000 documents. Extending only to the right, or only where both pairs are common: `of the plaintiff` or `before the court` still reads one of them |
| Dictionary | Sorted entries, and 4 resident bytes for each block: one block a lookup, which also proves absence | Hash buckets of variable entries: 30% waste, or an extra round in a quarter of the searches of all shards |
| Skipping | Partitions of fixed ranges, whose offsets can be read in part | 64 partitions in the entry save a round and leak less, but a rare word near `that` reads 245 MB |
| Padding | Stored, in every partition | Reading into the neighbors is free, but their own searches mark the true bounds |
| Prefixes with positions | A list of words for each stem, then a lookup of each | Lists in alphabetical order reveal that order. Vocabularies in the gateway take seconds to load |
| Address | A region and opcode with block indexes | The attachment's 32-bit byte offsets, which a segment of unique words could exceed |
| Rounds after the second | Outside the batch | In it, where searches of words would wait for them |

## Tuning

- Stopping a proximity at its first match in each part, and not copying spans: the count of `the w/5 of` fell from 5,280 to 877 CPU ms, and the mean `w/5` from 24 to 16.
- I guessed that records in memory would not matter. With 100 updates a second on 4 shards, where no scope applies, they raised the median prefix
  search from 4.2 to 10.2 ms. Now only those in the start of a step that should fill the page are checked, and a check compares
  first bytes. The two together gave 1.4 ms; I did not measure them separately.

`bench run --mix text` on 24,000 documents and 5 local servers, at 200 searches a second: 2,462 KB, 88 calls and 27.5 CPU ms a search before,
and 40 KB, 6.9 calls and 5.6 ms after, updates included. At 3,000 a second: 12.6 KB, 1.3 ms, p99 16 ms, and none of 54,205 answers wrong.

## Missed

`journal/measurements/text-lists-at-full-size.md` continues from here.

- Any proximity's count in 1 s. `the w/5 of` reads 17 MB for each segment: 1.1 GB at 64. A link carries about 1.5 MB for each segment in that time; the mean `w/5` has 0.5.
- 10 bytes a token in small segments, where most pairs occur once: 10.6 at 2 million tokens.
