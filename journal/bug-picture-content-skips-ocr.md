# Part of a picture is not passed to OCR

Found by a model tester. **This is still open.**

**How it shows.** White text on a transparent PNG on a dark slide (fab3d6f gave a warning), the second frame of a GIF, and a
bitmap in an SVG.

**Cause.** `scan/mod.rs` puts the picture on white and skips it as blank, and reads one frame. `html.rs` reads only `img`.

**Fix to try.** Use a contrasting background, and read or report other frames and `image` elements.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
