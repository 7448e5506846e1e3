# Servers can see two sizes of one text list

Segment format 8 showed one padded size of a list for given documents. Format 9 can show a second. All of this follows from the code; no estimator has measured what it gains a server.

| When | What servers get |
|---|---|
| A query is asked before and after the upgrade from format 8 | Two sizes with independent factors from 1 to 2 (`padding_rotation` in `segment/text/names.rs`). Their ranges intersect, which narrows the true size |
| A word is resident in some segments and not in others, after a change of the resident set | A prefix's list has that word in only the latter, under one factor. The ratio shows the word's share of the prefix. Likewise, the word's positions are anchored in only the former |
| A resident word is also a frequent label in some segments | Its anchor includes the label's documents, so its positions take more bits there, or are not anchored. This concerns phrases and proximity, and no prefix by itself |

**Why one factor for both formats does not fix the first.** It would cost no CPU: the builder computes format 8's digest already, and only rotates it. But the formats encode
a list differently, and a common factor cancels in the ratio of the two sizes. Servers would get that ratio without any padding:

| List | The ratio shows |
|---|---|
| A prefix of 3 or more characters | The share of its resident words, for every prefix |
| Anchored positions | How dense the anchor is, so about the word's frequency |
| Gaps with a prefix code | How clustered the postings are |

**The fix** is one factor, and padding each list as if it had its length in format 8. That also removes the other two rows. It gives up what anchors, slots and the omission of resident words
gain: the text lists would grow from 9.06 to at least 11.40 bytes a token (the figures of `journal/decisions/index/text-lists-in-padding.md`), and a few percent more for the prefix codes. It was not built.

**Test.** None.
