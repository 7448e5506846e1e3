# A needless warning, markup as words, and a cell that was displayed twice

Found by a model tester.

**How it showed.** Windows-1252 text that ends in `JOSÉ` was reported as truncated UTF-8. A page with an unclosed `<Title>` was
indexed as markup. A cell with the format `@":"` was displayed as `gamma: gamma`.

**Cause.** Only final letters in lower case counted as legacy ones. Titles were counted in two spellings. Punctuation was taken
for part of the cell's word.

**Fix.** A capital after a capital is a legacy letter, except `Â` and `Ã`, which begin most UTF-8 letters. Titles are counted in
any case. A value is repeated only if a letter or digit adjoins it.

**Test.** `crates/sealdex-extract/tests/extract/lookalikes.rs`, and `times_and_texts_are_in_their_formats` in `workbooks.rs` beside
it.
