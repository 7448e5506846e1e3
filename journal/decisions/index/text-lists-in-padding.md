# The size and the build of text lists in format 9

**Problem.** The text lists took 13 to 16 bytes a token in each replica, and most of a build's CPU and memory. The goals were 7.5 bytes,
100 ns and 6 bytes of memory for each token, with no more leakage. **All three are missed**, the last narrowly.

## The floor

`experiments/text-lists/measure_entropy.py`, in bytes a token. *Independent* is log2(N choose n); *clustered* adapts to each list's gaps.

| Lists | 1,863 opinions: independent, clustered | 100,000 `archive` texts |
|---|--:|--:|
| The 32 commonest words | 0.34, 0.34 | 0.36, 0.36 |
| Other words, one copy | 1.03, 0.94 | 1.02, 0.99 |
| Words with up to 18 occurrences | 0.06 | 0.03 |
| Pairs | 1.26, 1.17 | 1.68, 1.65 |
| Pairs with up to 18 occurrences | 0.97, in 0.16 lists | 0.69, in 0.10 lists |
| Prefixes | 0.23 | 0.71 |

With three copies, `archive` needs 6.5 bytes before any name, longer phrase, distance, padding (a factor of 1.44) or tag. So better codes alone
could not reach the goal: padding had to hold something, and lists had to omit what gateways already have.

## What each change gained

200,000 `archive` texts, with `experiments/text-lists`. Sizes have steps of about 3%. A list's bytes are before padding and tags, so 1 costs about 1.5.

| Change | Bytes a token | How known |
|---|--:|---|
| Blocks of 512 bytes with one tag and one CRC, for 256 and 64 | -8.5% | calculated |
| The dictionary lies in the padding | -1.9 | its measured size; the heap's blocks did not grow |
| Two or three word numbers for a fingerprint; no header for one posting | about -0.5 of the dictionary | calculated. It pays only where the dictionary exceeds the padding, as in small segments |
| A prefix code for each list | -3% of word lists; -9% on the opinions | the table above |
| Together | 11.40; opinions 14.43 to 9.66 | measured |
| Prefixes omit resident words | lists 0.80 to 0.15 | measured |
| Anchored words | lists 3.56 to 3.05 | measured, 28,752 resident words |
| Anchored pairs | lists 2.48 to 2.30 | the same |
| Slots for distances | lists 0.70 to 0.57 | measured |
| Together | **9.06**; opinions **9.18** | measured |

The full segment of 47,000 texts made of the opinions' passages (`measure_queries.py --generate 47000`, 154 million tokens) fell from 13.0 to **9.6**.

Anchors gain almost nothing on the opinions (words 4.07 to 3.94): their documents are long, and repeats are near each other, which gaps already use.

**Two choices.** With one block for each entry, the entry would have to go where the room is, and the density of lookups would show a list's padding factor.
Two blocks that depend only on the name show nothing. Six passes that move each entry to the emptier block leave 0.02% to 0.04% of the region in the stash; I tried no other count.

## 524,288 texts on an idle machine

32 cores, 524 million tokens, 33,243 resident words. *Before* is the format 8 builder, with its fixed threshold of common phrases.

| | Before | After |
|---|--:|--:|
| Text blocks, bytes a token | 16.41 | **9.23** |
| Directory, bytes a document | 53 | 12, and 4 more once opened |
| CPU ns a token of the whole segment after its vocabulary, 8 threads | 490, 493 | 203, 208, 211 |
| ... of the other index | 32 | not separated |
| Seconds, 8 threads; 32 threads | 74, 75; 78, 105 | 23; 17 |
| Peak bytes a token, with the other index (its postings are 1.45) | 23 | 7.6 to 8.2 |

So the text lists take about 170 ns and 3.0 to 3.3 GiB (calculated). My timers were misplaced in the second column: they ran in every task of the
last phase, which adds CPU and serializes it, and their output displaced the phases and the opinions. On a loaded machine the phases took, in ns:
tokens 13, prefixes 15, distances 22, words and phrases 114, dictionary 11, blocks 11. Without the temporary file the peak was 12.7 bytes there.
Taking a token's neighbors in the inverting scan removed the largest item of the profile, 39 ns of cache misses. Vector instructions for the codes gained nothing measurable there.

## Searches

A count in that segment, mean KB and CPU ms of both sides. The page of 100 IDs in 100 million texts is calculated from each query's matches: p99 of MB and of CPU ms.

| Form | Count, before | after | Page, before | after |
|---|--:|--:|--:|--:|
| Phrase of 2 | 36, 0.4 | 47, 0.8 | 0.05, 2 | 0.2, 4 |
| Phrase of 3 | 23, 0.2 | 57, 0.8 | 11, 64 | 14, 159 |
| Phrase of 6 | 28, 0.3 | 56, 0.7 | 26, 158 | **64, 524** |
| Prefix of 5 | 74, 0.6 | 1.8, 0.5 | 0.01, 0.1 | 0.02, 0.2 |
| Prefix of 8 | 59, 0.4 | 10, 0.3 | 0.2, 4 | 1.0, 4 |
| `w/5`, nearby words | 1,084, 5.0 | 1,032, 7.2 | 45, 127 | **39, 326** |
| `w/5`, unrelated | 1,198, 5.3 | 1,143, 7.9 | 50, 148 | **43, 372** |

- One gateway with 100 MB/s misses 250 ms for long phrases and proximities, as it did before. Divided among 8, each reads at most 8 MB (calculated).
- Phrases read about twice as much. I attribute most of that to the threshold of common phrases, now 128,000 here, and the rest to the larger blocks; I did not separate them.
  One in 4,096 tokens is about the share that the released full segments had. Anchors take more CPU to decode.
- A prefix of resident words reads nothing, so its count would have stayed on the interactive lane with 100 ms of CPU. It is charged as a bitmap's read, whatever its words are.
  I did not measure a small search beside a large count again.

## Leakage

`measure_text_recovery.py` with a count, percent of the searches identified. Each run has new keys.

| Form | Segments | `d5e956bc` | Format 9 |
|---|--:|--:|--:|
| Two words | 1; 16 | 44; 44 | 43; 44 |
| Three words | 1 | 69 | 62 |
| **Three words**, five runs | 16 | 67 to 77, mean 71 | **70 to 82, mean 77** |
| Prefix | 1; 16; 16 with 512 resident | 62; 57; 58 | 57; 52; 56 |
| Proximity, five seeds | 1 | 76 to 82 | 73 to 81 |
| Proximity | 16; 16 with 512 resident | 79; 75 | 77; 70 |
| `the w/5 WORD`, five seeds | 1 | 48 to 56 | 53 to 56 |
| `WORD (the w/5 of)` | 1; 16 | 54; 52 | 54; 50 |

**Three words in 16 small segments were an open question,** which [later runs answered](one-size-for-each-text-list.md#phrases-of-three-words). The ranges overlap, but from sizes alone every new run is higher: 63 to 66, against 59 to 63.
In one segment the figure fell. The same lists are read, in coarser blocks and with the same padding, so I guess that the estimator's sums of
blocks suit the new format better, and that the old figure was too low. I did not show that. An estimator that sees each read's size would decide it.

The estimator was not tuned to the new format, and tests neither of these:

- A query that is asked before and after the upgrade shows two sizes of one list. With one padding factor their ratio would be exact, and show how dense
  the anchor is. So format 9 has new factors, and servers get a second padded size instead, once. That was a leak, and [the smaller encodings were removed](one-size-for-each-text-list.md).
- A resident word that some document has only as a label stayed in the prefix lists of that segment. Comparing segments then showed its share of the prefix.
  **This is fixed.** The lists omit every resident word, and the directory has its label-only documents, which the gateway subtracts from the resident list.
  In `reads_of_a_prefix_do_not_depend_on_a_label_that_spells_a_resident_word`, the label had added a round and a list of about 2 KB; now it adds neither.
  Each such document takes up to 3 bytes of the attachment, whose padded total servers see, and 4 of a gateway's memory (calculated). A label on all documents
  costs that for each. A list of them on the servers would show by its read that the prefix has such a word.

## Rejected, by calculation

| Option | Bytes a token | Why not |
|---|--:|---|
| Two copies | -1.4 | Recovery rises from 73% to 84% (`word-list-copies.md`) |
| Two lists with complementary padding share an extent | -2 | Across segments, partners show which lists have equal factors |
| Lists of up to 2 KB in the padding too, in pieces | -0.6 | They read 14 times their size. It is the next gain without leakage |
| Common phrases from one in 1,024 tokens | -0.4 | More phrases share a pair's list, and read more |
| Distances for 16 words | -0.3 | Pairs of the other 16 would read shared lists |
| A pair stores a document and the numbers of its words' occurrences | -0.3 | A phrase in a proximity needs positions |
| Counts of occurrences for ranking | | Ranking scores a phrase by its words |
