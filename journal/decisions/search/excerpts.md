# Hits and excerpts in the search's reply

**Problem.** A page of 20 hits took 41 requests and 160 to 600 ms. Each excerpt parsed the file again and tokenized all of its text.
About 6 of 20 excerpts for `"force majeure"` were references to the clause, and not the clause.

## Reading the versions

A page's IDs are located in the search's own matches, by hash. So no collector knows about hits, and a hit is the version that matched.
An export pins its snapshot with a session, which costs a commit; hits rely on the delay before replaced runs are deleted, as searches do.
The reads are shuffled, because their order would show the ranking. Each hit's audit record is appended before the reads, so its fsync overlaps them.

## Selecting passages

| Option | Outcome |
|---|---|
| Tokenize the whole text | The earlier way. It is linear in the text, at the tokenizer's speed |
| Match in the record's token stream | Exact and fast, but tokens have no byte offsets. Storing them would grow every record |
| Read only the frame with the match | Rejected: servers would see where it is |
| Aho-Corasick without case, then tokenize the best passages | Built first. It has no prefilter, and took 19% of the gateway's CPU time for files of 1 MB |
| **`memmem` for each word in a lowercased copy, then the same** | Chosen |

The substring search only ranks. Every mark comes from the tokenizer and the query's own pattern, on the passage and a margin for its longest match.
It misses accents and hyphenated line ends, so the whole text is tokenized if the record has a query word that the search did not find, or if 24 passages have no exact match.
A word that occurs both plainly and with an accent can therefore have a better passage than the one shown.

A passage scores for its distinct words, the rarer in the document the more, for each pair of a phrase, for repeats in the next 1,000 bytes, and for a match that stands like a heading before prose.
For `"force majeure"` in the CUAD contracts, all of the first 20 hits now show the clause or its definition (model-labelled; I wrote the rule before I looked at them, and did not tune it).

[End-to-end figures](../../measurements/hits-and-facets.md).
