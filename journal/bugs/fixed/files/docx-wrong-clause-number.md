# A DOCX clause was indexed with another number than Word displays

Found by a model tester.

**How it showed.** After the tracked deletion of a clause, later clauses had only their old numbers. A level with
`lvlRestart` 0 was restarted.

**Cause.** One counter counted every paragraph, and every outer item reset it.

**Fix.** The versions after and before the changes each have their counters (`office/paragraphs.rs`), also in a DOC. The
earlier one uses the properties in `pPrChange`. `lvlRestart` is read. In OpenDocument, a deleted heading no longer advances
the current numbers.

**A wrong guess.** Skipping paragraphs by their marks is not enough: for a clause that is typed at the end of another, the
inserted mark belongs to the old text. A number is therefore written before the first run that its version has. The expected
numbers follow ECMA-376; Word was not run.

**Test.** `crates/sealdex-extract/tests/extract/clause_numbers.rs`.
