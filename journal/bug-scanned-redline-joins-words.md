# A scanned redline has a struck word and its replacement as one word

Found by a model review. **Open. No fix was attempted, and one may exist.**

**How it shows.** A scan shows a struck `best` directly before an underlined `reasonable`. The index has only `bestreasonable`, without a warning, so a search or a hold on either word misses it.
The PDF from which the picture was rendered [has both versions](bug-redline-joins-words.md).

**Cause.** tesseract reports no strike-through, underline or color, so `appearance.rs` gets no runs. A PPT cannot store strike-through, and its reader records no appearance either; that case was not tried.

**Plan.** Find thin horizontal lines in the picture, and compare them with the boxes of tesseract's characters, as the PDF reader does with paths.

**Test.** `test_inserted_word_of_a_scanned_redline_is_found` in `tests/known_bugs/test_files.py`, marked as expected to fail.
