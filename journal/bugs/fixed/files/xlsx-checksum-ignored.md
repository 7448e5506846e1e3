# Corrupt bytes changed the cells of an XLSX without a warning

Found by a model, by changing random bytes of test files.

**How it showed.** With 1 to 3 changed bytes, 1 of 200 copies of a workbook lost its strings silently. None of 200 copies
each of a DOCX, ODT, ODS and PPTX did.

**Cause.** `office_oxide` accepts a member with a wrong checksum, and only it read the sheets and the shared strings.

**Fix.** Their checksums are verified, which decompresses them once more.

**What cannot be detected.** DOC, XLS, PPT, MSG, RTF and mail have no checksum over their text: a changed letter gives
another valid file. Words changed silently in 27 of 200 copies of a DOC with 1 to 20 changed bytes, and in 20 of 200 of an
XLS with 1 to 3.

**Test.** `a_wrong_checksum_of_the_cells_gives_a_warning` in `crates/sealdex-extract/tests/extract/workbooks.rs`.
