# The clause numbers of a DOC were missing without a warning

Found by a model tester.

**How it showed.** `"Section 7.3 Termination"` was not found in a DOC with long clauses or numbered headings, and the file
had no warning.

**Cause.** `office_oxide` keeps its list tables private. A warning needed more than one list item for 100 words, and ignored
headings.

**Fix.** `office/doc/` reads the piece table, the paragraph properties, the styles and the list tables, and counts with the
code of DOCX. Its text is a further reading. Apache Tika's test file for list overrides, whose items state their own
numbers, agrees on each. A list that cannot be resolved, as in Word 95, always gets a warning. The same reading finds drop
caps by their property, so a paragraph `A` no longer joins `typical`.

**Cost.** A DOC with lists indexes up to twice its text. The displayed text is still the library's, without the numbers.
Warning for every list would have put most contracts under every hold.

**Test.** `crates/sealdex-extract/tests/extract/clause_numbers.rs`.
