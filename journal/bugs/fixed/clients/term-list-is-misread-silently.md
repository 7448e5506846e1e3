# A term list was misread with exit status 0

A model tester found this.

**Symptom.** In a CSV file with one column, `rebate AND $1,000` became a phrase. In a list of lines, `terms, conditions` became the header of a table, and the
terms above it were dropped.

**Cause.** A spreadsheet's quotes around a cell with a comma look like those of a phrase. A header was accepted at any depth, and the lines above it were not reported.

**Fix.** Both are refused with the line: a quoted line with a separator, if the list has a header or the line an operator; and a header that has a space after its
separator and follows other lines or precedes a single cell, or that follows more lines than a title has. The lines above any other header are reported.

**Test.** `ambiguous_list_is_refused_with_its_cause` in `crates/sealdex/src/client/term_list.rs`.
