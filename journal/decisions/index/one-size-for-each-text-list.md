# One size for each text list

**Problem.** A list is padded by a secret factor that depends on its name alone, so that many segments do not average it out. That works only while a list has one encoding.
[The smaller encodings of format 9](text-lists-in-padding.md) (commit `981d2855`) gave it two:

| When | What servers got |
|---|---|
| A query is asked before and after the upgrade | Two sizes with independent factors, whose ranges intersect. With one factor they would get the ratio of the encodings without padding |
| A word is resident in only some segments | The word's share of each of its prefixes, and how dense its anchor is |
| A resident word is also a label in some segments | A second size of its positions |

**None of the three is accepted leakage.** What is accepted of a change of residency is which *tokens* changed. The second row shows more: that a *text query* has such a word,
and a ratio without padding. The word's count is near the known threshold, so its share gives the prefix's true length. The other rows are no change of residency.

## Options

| Option | Sound | Bytes a token | Why not |
|---|---|--:|---|
| The smaller encodings, padded as in format 8 | Nearly: a partial read shows offsets in the second encoding | as chosen | They would gain no byte, and keep their code and CPU time |
| Format 8's sizes only in clusters that had it | Against the first row only | 9.1 | The gain is in the two encodings that depend on the resident set. The others save about 0.5 |
| That, with the omitted and anchored words frozen at the first resident set | Yes | 9.1 to 10 in new clusters | Two formats and a second set in the state for ever, and no target is reached by it |
| Format 8's size times a public constant below 1, and the overflow in the gateway | Yes | about 8.5 | 150 more bytes a text in gateways, whose memory is the scarcer resource |
| Extents that overlap by a public share, filled like linear probing | For whole reads | about 10 | A partial read shows where in its extent a list lies, and so its length |
| **The bytes and the factor of format 8** | Yes: the sizes are equal | see below | |

The figures of the rejected options are calculated. The larger blocks, the dictionary in the padding and the numbered words stay, since they change no list's size.

## Cost

| `experiments/text-lists`, bytes a token | `981d2855` | Now |
|---|--:|--:|
| 200,000 `archive` texts | 9.06 | 11.40 |
| 390,625, a leaf of 100 million; the same for three keys | 8.94 | 11.69 |
| 1,863 opinions | 9.18 | 10.15 |

- A cluster with 250,000 texts on one server grew from 23.6 to 25.8 KB a text. By calculation, a million texts take 21.3 KB each instead of 19.2, and 40 servers 66 instead of 57.
- A count of a prefix of 5 letters reads 60 KB of a leaf again instead of 1.7. Its page is unchanged.
- A page of a proximity reads a fifth more, [in under half of the CPU time](../search/text-pages-on-owners.md). The build's CPU time did not change beyond the noise.
- I expected to lose a few percent more with the prefix codes. On `archive` they had gained nothing beyond one step of the block count.

## Phrases of three words

Format 9 had given servers 70% to 82% of those searches, and format 8 67% to 77%. **That was the variance between runs,** each of which has new keys and segment IDs.
`measure_text_recovery.py --keys` now gives two binaries the same keys, and so the same padding. Percent of the searches, with 16 segments and a count:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Mean | From sizes alone |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `d5e956bc` | 79 | 70 | 81 | 78 | 76 | 83 | 79 | 77 | 77.9 | 64.8 |
| Now, with the same keys | 79 | 72 | 80 | 79 | 77 | 71 | 81 | 76 | 76.7 | 64.0 |
| `981d2855`, with other keys | 84 | 80 | 75 | 70 | 72 | | | | 76.1 | 64.4 |

Seven of the eight pairs agree within about two points, while format 8 by itself spans 70% to 83%. So its earlier five runs were low by chance. I had guessed that two blocks for each
lookup, or coarser blocks, suit the estimator; leaving out each of its features in turn changed no format by more than three points.

Keyword recovery (`measure_recovery.py --passage-words 500 --resident-keywords 768`, seeds 1 to 3) is 12.9%, 14.6% and 17.8%, where guessing gets 7.6% to 8.7%.
It is unchanged, as expected of a change to text lists, and **misses** the goal of 10%. Servers saw 48% to 56% of those searches.

With seeds 1 to 3, prefixes give 56% to 59% of the searches. That is format 8's 57% again, and above the 52% to 56% without resident words. Proximities give 71% to 78%, as before.
