# Erasure coding the text lists

**Problem.** Text lists are 9.2 KB of each `archive` text, in each of three replicas. They are only read, and can be rebuilt from the records.
All figures are calculated, for 100 million texts in 191 segments on 40 servers in three zones. Nothing was built. [A simulation](text-list-redundancy.md) of the same question has latencies.

| | Three replicas | Reed-Solomon 4 + 2 | 6 + 3 | Each replica has one copy of the word lists |
|---|--:|--:|--:|--:|
| KB a text | 27.7 | 13.8 | 13.8 | 19.7 |
| Survives | 2 servers, or 2 zones | 2 servers, or a zone | 3 servers, or a zone | as replicas |
| Servers that a page's first segment waits for | any 1 of 3 | up to 5, with the scan's | up to 7 | 1 |
| Share of those pages that meet one paused server | 2.5% | up to 12% | up to 17% | 2.5% |
| Bytes of a retry or a hedge | 1 time | 4 times, from 4 servers | 6 times | 1 time |
| Text bytes to gateways with a server down; with a zone down | 1; 1 | 1.08; 2 | 1.13; 2.7 | 1; 1 |
| Reads on each remaining server with a zone down | 1.5 | 3 | 4 | 1.5 |
| Read to repair one server's text lists | 69 GB | 138 GB | 207 GB | a rebuild, or a gateway that encrypts again |
| A false block | fails its tag | so does a data block; false parity takes up to 5 decodings | up to 28 | fails its tag |
| Leakage | | none more | none more | a refusal makes a query read another copy, which links the two |

**Decision: replicas.** Coding saves 13.9 KB of the 50 that a text may take, and nothing on one server. But the tail of phrases and proximities is
already bound by the gateways' links (`../index/text-lists-in-padding.md`), and the loss of a zone would double their bytes. A segment would also
become two files with separate placement, repair and scrubbing. If stored bytes matter more than that tail, 4 + 2 is the choice, and the largest remaining gain.
