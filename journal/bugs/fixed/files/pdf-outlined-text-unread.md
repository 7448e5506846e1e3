# Outlined letters on a PDF page with text are not read

Found by a model tester.

**How it showed.** A watermark or WordArt in a PDF from LibreOffice (`PRIVILEGED`, or a whole sentence), or a letterhead of 14
outlined letters, on a page with other text. docs/guides/files.md says that a page with outlined letters is recognized.

**Cause.** `pdf/page.rs` counts only curves and requires 300 of them, but LibreOffice writes outlines as line segments.

**Fix.** `pdf/outlines.rs` collects filled, stroked and clipping paths. A contour counts as a letter if it is concave or has a
hole, and two distinct adjacent ones are a passage. Each passage is drawn alone, black on white and level, so pale color, body
text over it and its angle do not matter. Uncertain words give a warning from six distinct shapes; fewer are probably a logo.

**What failed.** Filling every closed stroke: LibreOffice strokes each contour of a filled letter again, which filled the holes
(`DAFT`, `De net cory`). Small renderings were enlarged, and their wide strokes then passed for shading, which added noise.

**Cost.** One run of tesseract for each distinct passage, also for vector logos. A single outlined letter is not read.

**Test.** `outlined_letters_are_recognized_at_any_angle` in `crates/sealdex/tests/extract.rs`.
