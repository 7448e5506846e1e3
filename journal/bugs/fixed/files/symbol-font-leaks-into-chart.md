# The Symbol font of the last run of a DOCX turned its chart into Greek

Found by a model tester.

**How it showed.** `Brackwater` in a chart was indexed as `Βραχκωατερ`.

**Cause.** `office/xml.rs` reset the font only at the start of a run, and a chart's values are in none.

**Fix.** The font is also reset at the end of a run and at the start of a part.

**Test.** `the_symbol_font_ends_with_its_run` in `crates/sealdex-extract/tests/extract/lookalikes.rs`.
