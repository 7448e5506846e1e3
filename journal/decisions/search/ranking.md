# Ranking by BM25 without a request and without hidden documents

**Problem.** Results had no order: MRR@10 of known-item queries was 0.13, which is chance. A score needs frequencies, which no index had, and statistics,
which hidden documents must not change. The budget was 220 bytes and 15 µs a text.

The queries are those of `experiments/relevance`. The tables of MRR@10 are of the tuning half, from a throwaway simulation in Python, as the mean of the kinds of query.
Times are CPU times on a 32-core EPYC at a load of 100 to 250, so they are upper bounds.

## Where frequencies are

| Option | Bytes a text | Consequence |
|---|--:|---|
| In postings and cross-tags | few | Changes the servers' format. Not built |
| 5 bits beside each resident posting, and exceptions for stored words | about 250, calculated | Two mechanisms, a rank directory for bitmaps, and a sample of all pairs for the statistics. Not built |
| A retrieval structure for each document | about 250, calculated | No membership, so no statistics, and no list to skip by. Not built |
| **A list of the prominent pairs of each word** | 255, measured on 200,000 texts | Independent of residency, and exact for every document, so it gives the statistics too |

The first version took 282 bytes. An opening of 64 words instead of 96, and varints instead of 4-byte integers after a list's last full block, together saved 27.
**The budget of 220 is missed.** Codes of 4 bits would save about 19 (calculated) and cost 0.003 of MRR, but a short message has all its words in the opening, and would have only
three frequencies. Elias-Fano coding would save about 20 (calculated), and lose SIMD decoding.

The dictionary has words instead of digests. It takes 9 bytes a text, is exact, and ranks a prefix by its words.

## Statistics

A held sample of all pairs cannot have a size that follows from the visible documents: a fixed fraction of 1/64 leaves a firm with 2,000 documents a sample of 30.
Counting only prominent pairs, which gateways hold for all documents, needs no held sample.

| idf and mean length | MRR@10 |
|---|--:|
| Exact document frequencies | 0.475 |
| **Texts in which the word is prominent** | 0.477 |
| The same weight for all words | 0.488 |
| From the matches alone | 0.434 |

The matches looked like the simplest safe population, but they are long documents, so their mean length turns the normalization off.
Equal weights, and the square root of idf (+0.011), are better for conjunctions, whose matches all have every word. Standard idf stays for OR, where the rare word must win; that was not measured.

The first landed version tested grants in the label arrays only. Hidden documents with 300 fields displace such an array, and would so have changed the sample. The facet index now decides then.

## The bonus

| Score | Case name | Frequent words | Mean |
|---|--:|--:|--:|
| BM25, k1 1.2, b 0.75 | 0.513 | 0.602 | 0.473 |
| Each word in the first 60 adds its idf | 0.759 | 0.576 | 0.573 |
| Two tiers, b 0.85: the first landed version | 0.807 | 0.599 | 0.599 |
| The square of the located weight | 0.833 | 0.612 | 0.613 |
| **0.3 for each word, and 1.5 for the worst location of all**, b 0.85 | 0.866 | 0.624 | 0.633 |
| The same, b 0.95 | 0.864 | 0.638 | 0.636 |

These rows have long cases as an eighth kind. A bonus for each word made queries of remembered words worse than plain BM25: one word in the opening is usually chance.
The joint bonus is better for every kind, and it tightens the bound after the first term. A higher b helps because the set draws documents uniformly, and hurts long cases (0.829 to 0.813), so it is 0.9.
Adding the bonus to the frequency, as BM25F does, reached 0.569 where the sum had 0.582: a long opinion that cites a case often saturates as high as the case. Eight frequency classes cost 0.002.
The bonuses of names, subjects and alternatives are guesses, because the tuning used only conjunctions over plain texts.

On the other half, through HTTP, plain BM25 has 0.477, the first landed version 0.566, and this one 0.603. That first figure showed the loss on remembered words, and prompted the joint bonus.

## Speed

Best 100 of 50 runs of 200,000 texts, with words drawn uniformly from a text, so that matches are many. The floor is about 0.25 ns to decode an entry and 1 ns to score a match.

| ns a match | 1 word | 2 | 3 | 4 | OR of 3 | Build, µs a text |
|---|--:|--:|--:|--:|--:|--:|
| Binary search in blocks; the builder hashes words | 21 | 22 | 22 | 30 | 7.8 | 32 to 53 |
| SIMD search or a table for each block, candidates from the first list; the builder takes ranks | 2.5 | 4.5 | 10 | 23 | 3.3 | 15 |
| With the joint bonus and a faster decoder of token streams | 2.0 | 2.3 | 5.3 | 13 | 3.1 | 13 |

The changes within a row were not timed separately. Block maxima were not built: ordinals are random, so nearly every block of 128 has an entry from an opening.
The weights take 23 to 49 µs a search. With 150,000 `archive` texts, the second version cost the gateway 0.60 and 0.66 ms a search, and no order 0.52 twice.

Counting a phrase's occurrences was dropped: it would need counts in the text lists, and the frequencies of its words are already there. Its gain was not measured.
