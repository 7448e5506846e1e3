# A table row that continues on the next page of a PDF loses its phrases

Found by a model tester.

**How it showed.** In each cell of the row, the phrase across the page break was missed without a warning.

**Cause.** Only the last column of a page was joined with the first column of the next.

**Fix.** `pdf/columns.rs` also joins each column that reaches the bottom of the body with the one that overlaps it horizontally at the top of the next page,
with and without a repeated header row. It skips columns without letters, and those that certainly end a sentence.

Four generated tables from LibreOffice, without cell padding, showed a second cause: lines of adjacent cells that were only a word gap apart were merged,
on any page. A page with such lines is now also read without merging two pieces of which either starts where the previous or the next drawn line does.
The tables lost 821 pairs of adjacent words before, 778 after the first fix, and 4 if only the right piece was tested. The one of those that was examined was beside a cell of one line. They now lose none.

**Cost.** Geometry does not tell such a row from prose in two columns, whose left columns are now joined too. That can add a phrase which the text lacks.

**Tests.** `phrases_span_a_page_break_in_each_cell_of_a_row` and `phrases_span_the_lines_of_cells_that_are_a_word_gap_apart`
in `crates/sealdex-extract/tests/extract/reading_order.rs`.
