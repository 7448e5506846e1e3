# PDF picture that is painted as a pattern is not read

Found by a model tester.

**How it showed.** A picture that fills a rectangle as a tiling pattern, as Chromium writes a repeated background. Public reports
say that OnlyOffice and cairo write pictures so.

**Cause.** `pdf/page.rs` ignores the paint of a path, so the image in a pattern is never seen.

**Fix.** The cell of each tiling pattern is interpreted once for each page. If it has a picture or outlined letters, the filled
area counts as a picture. Its glyphs are indexed directly.

**Test.** `pictures_and_text_in_a_pattern_are_read` in `crates/sealdex/tests/extract.rs`.
