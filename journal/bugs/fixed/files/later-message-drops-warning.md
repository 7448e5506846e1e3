# An unreadable part of a later message gave no warning

Found by a model tester.

**How it showed.** The second message of a text export or of an .eml file had an encrypted ZIP part without a name. The file
lacked `has:warning`.

**Cause.** `add_warning` dropped every warning of a quotation, on the assumption that its source text is legible.

**Fix.** The default is reversed. Only `add_syntax_warning`, for faults such as a missing boundary, is silent in a
quotation.

**Test.** `crates/sealdex-extract/tests/extract/exported_mail.rs`.
