# The archive workload

**Problem.** The `text` corpus repeats 42,000 passages, so its vocabulary and its pairs of words stop growing, and its checker indexes passages. Work on 100 million texts
needed a corpus that behaves like real text at any size, without shipping any, and a check that does not hold it.

| Option | Why not, or the numbers |
|---|---|
| Real passages with rare words renamed | Needs the files at every run, and common pairs still repeat exactly |
| Independent Zipf words | No phrases, and no word recurs within a text as real ones do. Not built |
| A hashed Markov chain | Its stationary word frequencies cannot be set. Not built |
| **Collocations** | A content word from the language, the matter or the text so far, in one of its own contexts, plus copied spans and standard clauses. 25 µs a text for the words and 51 with punctuation, on one core of a loaded machine |

A word is its spelling in 128 bits, not a rank. So a typing error or two ranks that are spelled alike need no care in the checker, and a prefix is a mask.

## Calibration

Two rounds, against the opinions and the contracts. `crates/sealdex-bench/src/workload/archive/mod.rs` has the final table.

| | First | Final | Opinions |
|---|--:|--:|--:|
| Mean words, distinct words | 941, 312 | 1,001, 361 | |
| Distinct among the first 100 and 1,000 words | 62, 371 | 70, 407 | 73, 375 |
| Share of the commonest word, and of numbers | 10.5%, 2.7% | 7.8%, 4.1% | 8.4%, 6.4% |
| zstd bytes for 6,200 | 2,804 | 2,909 | 2,641 |

The mean of 350 distinct words needs about 400 in a text of exactly 1,000, because short and long texts average below it. So the corpus is harder than the opinions:
8% more distinct words and pairs in a text, 25% more words and 20% more pairs among 4 million, and 10% more compressed bytes. Long texts compress worse than real ones
(whole texts 2.2 times, against 2.85 and 3.4). The first 10,000, 200,000 and 1,000,000 texts have 100,199, 618,413 and 1,671,710 distinct words.

What it lacks: hyphens, apostrophes, decimals, addresses and accented letters inside words, so an analyzer's slow paths see only quotes and dashes. Queries are
invented, not taken from a log. Suffixes give families for prefixes and stems, but say nothing about the quality of a ranking.

## The check

Each core regenerates 16,384 texts, indexes only the clauses that were searched, and adds the matches to each search's tally: the least and the greatest count that
concurrent updates allow, the same for the returned IDs, and for each facet value. Facets keep one entry for each client that matches, which is the largest part.

I expected 45 µs a text. Generators of 4 virtual cores needed about 160 s for 5,000,000 texts, or 130 µs, and each partition repeats the whole pass.
100,000,000 texts would take 7 minutes on 32 such cores. Dividing the texts among the partitions would need the recorded searches in one place.
