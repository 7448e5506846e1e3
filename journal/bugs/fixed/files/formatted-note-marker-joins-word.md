# A note marker in a cell or a character style joins its word

Found by a model tester.

**How it showed.** `damages` and `$4,500` missed an XLSX or XLS cell in which a superscript follows them. In a DOCX or DOC, `includes` missed a word after
a marker that is raised by its character style. There was no warning.

**Cause.** The library concatenates the runs of a cell. The DOCX reader separated only the start of a styled run, and the DOC reader ignored character styles.

**Fix.** A script, a raised position and a character style are part of the appearance of a run, whose changes add a reading
([redlines](redline-joins-words.md)). `rich_cells.rs` reads the runs of shared and inline strings, which the library does not provide for an XLS.

**Cost.** The sheets of an XLSX are decompressed once more, and parsed again if they have formatted runs. The readings of a cell do not include its neighbors.

**Tests.** `note_marker_in_a_cell_or_a_character_style_is_a_word_of_its_own` in `crates/sealdex-extract/tests/extract/formatted_runs.rs`.
