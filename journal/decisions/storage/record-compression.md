# Records are compressed one by one, in a run's data

**Problem.** The record of a 6.2 KB text took 4.1 KB for its distinct words and its token stream, 2.9 times on 40 servers. The aim for record and content together is 5 KB.

**Options.** 1,500 pieces of 6,204 bytes from the opinions, split by a regular expression, with zstd through Python. Mean bytes and µs for each piece:

| Field | Plain | Level 1 | Level 3 | Level 9 |
|---|--:|--:|--:|--:|
| Words, each after its length | 2,626 | 1,634; 12 | 1,614; 17 | 1,598; 56 |
| **Words, each before a terminator** | 2,626 | **1,434; 14** | 1,429; 20 | 1,412; 64 |
| Lengths and letters apart | 2,626 | 1,466; 16 | 1,467; 26 | 1,456; 76 |
| Stream | 1,505 | 1,219; 13 | 1,206; 18 | 1,195; 48 |
| **Stream, first occurrences as 0** | 1,242 | **825; 14** | 826; 19 | 816; 48 |
| The same with one byte up to 247 | 1,115 | 757; 14 | 765; 16 | 754; 34 |
| The text itself | 6,204 | 2,772; 40 | 2,743; 43 | 2,606; 206 |

The two rearrangements save 594 bytes against plain zstd; a higher level saves almost nothing, because both fields have few repeats and gain only from entropy coding.
The last stream format saves 68 bytes more, but needs a second number format, so it was left out.

**Rejected.**

- A dictionary of each run's common words would save about 500 bytes more (estimated). A record's size would then depend on other documents, which a writer could probe.
- Storing no words, and analyzing the content in each merge, would make merges read every content and keep every earlier analyzer.
- Compressed records in memory would spare a build memory, but every reader of a record takes slices of it.

**Leakage.** IDs and labels are never compressed. The two fields together are padded like a message, and a record keeps at least a third of its size, so the
length in a run's table bounds the memory that a read needs.
