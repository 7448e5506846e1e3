# Pages of phrases and proximities on several gateways

**Problem.** A page of 100 IDs should have a p99 of 250 ms in 100 million texts. At p99, a proximity or a phrase of six words reads 50 to 69 MB,
which is over half a second of one link at 100 MB/s.

**Why it reads that much.** The worst query has just too few matches to stop early. With `n1` and `n2` occurrences it has about `10 n1 n2 / N` matches, and reads the lesser of
2.5 bytes for each of `n1` and 1,300 for each of `n2`. So the bytes grow with the square root of the collection and of the page. Reading less needs the intersection of two lists, which servers would then see.

**So the reads must be divided among the gateways.** They were not: after one shard the scope became all hashes, and each owner took steps until it had a page of its own.
Eight owners then read eight pages, or by the square root 2.8 times the bytes at p99.

| Option | Why |
|---|---|
| **The coordinator ends each scope with its first step** | Chosen. Widths follow from the same padded sizes and counts as one gateway's steps. A wider scope reads the previous one again, which is a sixteenth of it for a rare query and at most half |
| Each owner fills a share of the page, and returns where it stopped | Saves that, but the collector would have to cut every part at the least end |
| The same for every page of text | Lists of up to 1 MiB in all take less time than another scope. After a shard without a match, the page probably needs everything |

In `owners_do_not_each_read_a_whole_page_of_long_lists`, with 16 leaves and 8 gateways, all pages read 1.75 and 1.88 times the bytes of one gateway before, and 0.94 to 0.98 after (four runs).

## At 100 million texts

`experiments/text-lists` counts 1,000 queries of each form in one leaf of 390,625 `archive` texts, and calculates the page in 256. Each cell is the p99 for three keys, alternated, on a loaded machine.

| Form | MB at `981d2855` | MB [with one size](../index/one-size-for-each-text-list.md) | CPU ms before | after |
|---|--:|--:|--:|--:|
| Phrase of 3 | 16 to 17 | 15 to 16 | 119 to 244 | 53 to 156 |
| Phrase of 6 | 63 to 70 | 66 to 69 | 441 to 756 | 227 to 312 |
| Prefix of 8 | 0.2 | 0.2 | 1 to 2 | 1 |
| `w/5`, nearby words | 42 to 47 | 50 to 57 | 443 to 481 | 169 to 182 |
| `w/5`, unrelated | 46 to 48 | 55 to 58 | 321 to 434 | 166 to 199 |

One of 8 gateways then reads at most about 9 MB, which is 90 ms, and computes for 40 ms. Three scopes of three rounds add about 100 ms on the measured network.
**That is 230 ms by calculation, without slack, and it was not measured.** One gateway by itself misses the goal.
