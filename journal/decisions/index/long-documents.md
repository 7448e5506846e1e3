# Keyword conjunctions on long documents

**Problem.** A full segment of the `text` corpus (47,000 documents of 1,160 keywords) had 2.9 GB before text lists and 4.3 GB with
them. Three copies of 64 such segments are 20 GB for each of 40 servers, which have 16 GiB. The design's model had predicted
26 bytes a pair; the builder took 53, because it spends its whole budget on columns.

Columns grow with the square of a document's keywords that are not resident, so the resident count K is the strongest lever.
`segment-kernel --real FILE --resident-counts 4096,8192,16384`, 20,000 conjunctions of 1 to 4 words of a document, with a budget of 49 bytes:

| Corpus | K | Bytes a pair | Columns | Resident MiB | Build ns a pair | Bytes a search | µs | Searches on servers |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 47,000 of 16 passages | 4,096 | 53.4 | 832 | 26 | 408 | 2,997 | 35 | 55% |
| | 8,192 | 23.1 | 608 | 39 | 213 | 473 | 11 | 32% |
| | 16,384 | 9.0 | 320 | 45 | 136 | 63 | 11 | 15% |
| 1,863 opinions | 4,096 | 53.6 | 544 | 1 | 723 | 154 | 6.5 | 53% |
| | 8,192 | 49.5 | 1,024 | 2 | 639 | 32 | 4.8 | 32% |
| | 16,384 | 17.8 | 672 | 2 | 368 | 10 | 4.5 | 18% |

**Choice.** K doubles if most pairs are in documents of 512 keywords or more. That costs a gateway 13 MiB for each segment.
Four times K is smaller still, but servers would intersect only one search in seven, and the design requires them to.
On the opinions, doubling alone saved nothing, since the freed budget went to more columns. So the budget of such segments is 26 bytes.

With both, the full segment has 2.6 GB, and the importing gateway's peak fell from 6,358 to 4,875 MiB. About 2.5 GB of that peak
is the import's input: before text lists it was 5,224 MiB, of which the builder by itself took 2,748.

**Not tried.** Fewer columns at the same K, because more survivors mean more probe addresses, which leak most. Whole lists for the x-terms, which I3 rules out.

**Weight.** A token stream counts one pair for 8 bytes, and a long document's keywords count half. A document never weighs less than its pairs.
By calculation, 3,000,000 `text` documents then stay in 64 leaves. Adding the tokens without halving the keywords would have made 128.
