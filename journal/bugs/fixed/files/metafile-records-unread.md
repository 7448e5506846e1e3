# Some text and bitmaps of EMF and WMF pictures were dropped

Found by a model tester, by reading.

**How it showed.** EMF+ text, `SmallTextOut` and the bitmaps of `BitBlt` and similar records were skipped without a warning, and
glyph indexes were indexed as if they were characters.

**Cause.** `metafile.rs` knew only the most frequent records.

**Fix.** Those records and the compressed images of EMF+ are read. Glyph indexes give a warning, because the font is not in the
file. The test inputs are built by hand from the record layouts; no file from Windows was available.

**Test.** `crates/sealdex-extract/tests/extract/metafiles.rs`.
