# The text of an ODT shape joined the word before its anchor

Found by a model tester.

**How it showed.** With a rectangle anchored after a word, neither that word nor the first of the rectangle was found.

**Cause.** Only frames and custom shapes were parts of their own.

**Fix.** Every drawing shape is. List boxes, date fields and the labels of controls are now indexed too.

**Test.** `crates/sealdex-extract/tests/extract/displayed_text.rs`.
