# The text before a tracked change was not found

Found by a model tester.

**How it showed.** `"best efforts"` was missed in a DOC, ODT or HTML file in which "best" had been replaced. In any format, a
reading was dropped if each of its word triples occurred elsewhere.

**Cause.** Only DOCX and RTF marked their runs. `KnownPhrases` compared sequences of at most three words.

**Fix.** ODF ranges and `del` and `ins` mark their runs, and each version has both of its readings. For DOC, the library
reads a copy in which the marks of insertions and deletions are swapped. A reading is compared in windows of 51 words, which
is the promised context on both sides.

**What failed.** Windows of 26 words still lost a phrase of 27. Word 95 and fast-saved files also keep the
reading with both texts, since their marks may be elsewhere. `office/doc/` reads those marks itself and adds both versions. No
program here writes Word 95, so its test builds the file from the format's description.

**Cost.** A DOC with changes is parsed twice. Comparing readings hashes up to 51 windows for each word: 11 MB of
contracts took 1.2 CPU seconds instead of 0.5 as Windows-1252 text, and 2.5 instead of 0.7 as HTML with a deletion in every
paragraph (one run each, on a busy machine).

**Test.** `crates/sealdex-extract/tests/extract/tracked_changes.rs` and `clause_numbers.rs`.
