# Term reports, `?` and `NOT w/N`

**Problem.** Parties negotiate search terms by their hits. A report took a search for each term and custodian, each in its own snapshot, and no search gives unique hits.

| Option | Result |
|---|---|
| `term AND NOT (all others)` for unique hits | Quadratic in the terms, and over the limit of a query |
| Compare the IDs of the matches | A table lookup and a hash for each hit |
| Read each run's index in the report | Runs may be on other gateways |
| **Ordinary searches that pin one snapshot, and return ordinals** | Chosen. Walls, verification and other gateways work as in any search |

The report holds at most 64 bytes for each searched document and no term's matches: an array says which single term has matched a document so far.
A group is one search with a test of the facet index, so servers see nothing of its value. The values are listed before the snapshot is pinned, and the
report starts again if that snapshot has a new one.

A repeated term counts once, since lists from two parties repeat terms and both rows would show 0 unique hits. The command fails if a term does, because the other rows' unique hits then change.

## `?`

The index has digests of whole words, so `?` becomes the OR of its spellings in the scripts of the word. Two of them give under 4,096 words, and three are refused.
Filtering the words of a prefix would not work for `?ease`, and text lists do not have the letters after their stem. Other scripts have too many letters.

In quotes, `?` was punctuation, so the phrase matches either way and finds no less than before. A final `?` after another word, as in a typed question, is still refused.

## `NOT w/N`

`a NOT w/5 b` needs one `a` without a near `b`, as in dtSearch. `a AND NOT (a w/5 b)` would miss a text that has `a` both ways. Where a text has several readings,
such as a word that a line break divides, an occurrence in any of them counts. So it can match more, never less. It cannot nest, because the assignment of words to chained proximities assumes that more occurrences never end a match.
