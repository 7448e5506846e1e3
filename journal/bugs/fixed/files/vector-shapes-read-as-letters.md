# Charts, icons and borders of a PDF added false words and warnings

Found by a model tester.

**How it showed.** A scatter plot added 18 words such as `my`, and a warning. 200 rounded boxes added 17 words and took 22 CPU
seconds.

**Cause.** `pdf/outlines.rs` took any contour with a hole for a letter, and everything that tesseract read in such shapes was
indexed.

**Fix.** A hole that fills over 80% of its contour's bounding box is that of a border; the boxes now take 0.07 seconds. The text
of outlines is kept only if it has a certain word of three letters, and otherwise gives a warning only if it has an uncertain word
of four. Outlines get no second pass for pale or inverted text, since they are drawn black on white.

**What failed.** A rule that letters lie side by side in similar sizes did not help: icons and plot markers do too. **Cost.**
Icons and charts still take a run of tesseract. An outlined logo of two letters, or one without a certain word, adds no words.

**Test.** `icons_and_borders_add_no_words` in `crates/sealdex/tests/extract.rs`.
