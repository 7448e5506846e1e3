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
