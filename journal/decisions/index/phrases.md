# Phrases

## Problem

The index knows which words a document has, but not where. A phrase needs either more index terms or a look at each candidate.

## The token stream

It is in the record, as indexes into the record's list of words: 6.4 MB for 27 MB of contracts. A check is then one read, and a
merge has no second location to move.

## Three designs

`experiments/word-pairs/measure.py`, 1,863 opinions, 3 servers, 100 random passages for each length, the first 20 IDs. CPU is the mean
for all processes. The machine had a load average of 50 to 100: two runs of the first design gave 87 and 54 ms for two words.

| | Check every candidate | Pairs as index terms | **Pair filter** |
|---|--:|--:|--:|
| Segments, MB | 310 | 728 | 310 |
| All files, MB | 556 | 1,182 | 578 |
| Import, CPU seconds | 7.9 | 13.8 | 12.8 |
| Two words, CPU ms | 87 | 0.1 | 5.5 |
| Three words | 50 | 91 | 8.5 |
| Five words | 54 | 37 | 5.8 |
| `a w/5 b` | 47 | 74 | 44 |
| Six copies: import, CPU seconds | 42.5 | | 51.9 |
| Six copies: two, three and five words | 201, 207, 262 | | 13, 21, 22 |

**A wrong guess.** I expected checking alone to be enough, since the median phrase has few candidates for each match. The mean is what costs:
a rare phrase of common words reads most of the collection.

**Pairs as terms** were imported as labels, without stop words. That makes records larger than a real implementation would, so it overstates
their checks. They answer two words from the index alone, and with an exact count at any size. But they take 2.3 times the segments, and do
nothing for `breach of contract`, where each pair has a stop word.

**The pair filter** is a Bloom filter of all adjacent words for each document, stop words included, stored transposed so that one row tests a pair in
a whole run. It costs 4 to 5% more storage. Its import cost is 22% in the larger run, and 62% in the smaller, noisier one. Its column includes the faster check
below, whose share shows in the `w/5` row, where no filter applies. The first and third design returned the same totals for every form.

It is not used for a query with both required and excluded phrases, because the gateway knows only each candidate's best and worst case.
Proximity of two plain words has no pair to test, and is now the slowest form.

## The check

Decoding tokens was 23% of all CPU, probably from mispredicted lengths. Testing only each token's first byte against a table took a contract from
58 to 24 µs. Extending matches word by word took 21 s for a phrase of 4,000 zeros in a text of a million. Joining distinct chunks of doubling
length takes 0.13 s.
