# Part of a picture is not passed to OCR

Found by a model tester.

**How it showed.** White text on a transparent PNG on a dark slide (fab3d6f gave a warning), the second frame of a GIF, and a
bitmap in an SVG.

**Cause.** `scan/mod.rs` puts the picture on white and skips it as blank, and reads one frame. `html.rs` reads only `img`.

**Fix.** A picture with light strokes on transparency is also read against black. Up to 25 distinct frames of a GIF, PNG or WebP
animation are read, with a warning if it has more. The `image` element of SVG is read like `img`.

**Test.** `white_text_on_transparency_is_recognized` and `later_frames_are_recognized_or_reported` in
`crates/sealdex/tests/extract.rs`; `bitmap_in_a_drawing_needs_ocr` in `crates/sealdex-extract/tests/extract/metafiles.rs`.
