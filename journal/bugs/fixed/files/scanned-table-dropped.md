# OCR dropped ruled tables without a warning

Found by a model tester.

**How it showed.** A clean scan of a page with a ruled table yielded the other text only.

**Cause.** A rendered page reached tesseract as PGM, without a resolution. It estimated too high a one, and took the table
for a photograph.

**Fix.** Rendered pages are read with `--dpi 300`. The TSV output shows each such "photograph" as an empty word with a large
box. If there is one, the image is read again as sparse text (`--psm 12`), and the confident words inside those boxes are
indexed. Of 24 generated tables (2 fonts, 3 rule widths, 2 paddings; PDF, and PNG without a resolution), 16 lost words before
and none does now.

**What failed, and what remains.** `--psm 6` also dropped both tables that it was tried on. Passing 300 dpi for every PGM
made a slide picture among the public files worse (155 words to 114), so only rendered pages get it.

**Cost.** An image with a photograph or a logo takes a second run of tesseract.

**Test.** `a_ruled_table_is_recognized_without_a_stated_resolution` in `crates/sealdex/tests/extract.rs`.
