# A formula without a stored result gave no warning

Found by a model tester.

**How it showed.** A workbook from openpyxl stores no results. Their values were not found, and the file had no warning.

**Cause.** The library wrote the formula in place of the value.

**Fix.** Such a cell of an XLSX or ODS gives a warning. So does a workbook that requests a calculation and has 0 for every
result, as XlsxWriter writes it. Formulas are not evaluated: a partial evaluator could index wrong amounts.

**What failed.** The library's cell is the same for a missing result and an empty string, which is common. A workbook with
such a cell is therefore read a second time, which checks the type in the XML.

**Test.** `crates/sealdex-extract/tests/extract/workbooks.rs`.
