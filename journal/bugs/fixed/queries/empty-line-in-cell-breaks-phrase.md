# An empty line in a spreadsheet cell ended a phrase

Found by a model tester.

**How it showed.** A phrase or proximity across an empty line of one XLSX or XLS cell was not found.

**Cause.** Each empty line of the library's text was taken for the end of a sheet.

**Fix.** The text is built from the cells, with a separator after each sheet, comment, header and shape. As in an ODS, an
empty row ends no phrase.

**Test.** `crates/sealdex-extract/tests/extract/workbooks.rs`.
