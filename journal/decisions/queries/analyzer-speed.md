# The analyzer reads plain words without its general tokenizer

**Problem.** Parsing and analysis took a fifth of a text import's CPU time. The budget for them, with JSON and the record, is 90 µs for 1,000 tokens.
Stored indexes and holds depend on every term, so none may change.

**Floor (calculated).** 1,000 lookups in a table that fits the L1 cache, 350 insertions and as many mispredicted branches are about 15 µs. The two hashes
of the content add 5 µs.

The old code decoded each character in four passes, built two vectors for each token, and hashed and copied each word.

| Option | Verdict |
|---|---|
| A new tokenizer as a state machine | Queries and highlights use the same rules, which would then exist twice |
| Cache the analysis of each chunk between spaces | The rules look across spaces, and a shared cache lets timing show one user's words to another |
| **Skip to the next token to which any rule might apply** | Chosen. Four tests of one byte each find it, and the general code reads it as before |

Compounds, hyphenated line ends and characters outside ASCII are found by the same scan of 64 bytes at a time. A word of up to 15 bytes is hashed and
compared as two integers. A chunk whose only other characters are quotes, dashes and `§` skips the Unicode algorithms.

Thread CPU time for 11,501 pieces of opinions and contracts, with thin LTO, alternating in one process on a loaded machine. Compare within a row:

| µs for 1,000 tokens | Old | New |
|---|---|---|
| The scan in plain loops | 259; 230; 212 | 74; 77; 62 |
| **The scan with `wide`** | 299; 298; 238 | 80; 65; 53 |

**Wrong guess.** I expected the compiler to vectorize a branch-free predicate over three neighboring bytes. It gathered them two at a time, and the three
scans took a fifth of the time. What remains is mostly the hash table and the token loop (45%). The parts were not measured one by one.

**Equality.** A program linked both versions, and compared words, streams and warnings on 3,006 files (100 MB: opinions, contracts and public test files, also read as
text if binary) and on 2,000,000 seeded random texts for three analyzer versions. None differed. `terms_and_streams_of_random_texts_are_pinned` keeps
the old analyzer's hash of 50,000 such texts.
