# Text that a DOCX displays outside its runs was not indexed

Found by a model tester.

**How it showed.** The caption of a MACROBUTTON field, the μ of `50 μg` in the Symbol font, and the bound value of a content
control were not found.

**Cause.** Only text runs were read.

**Fix.** Button fields are read in DOCX, DOC and RTF, and the Symbol font in DOCX, RTF and ODT. A part with bound controls
is read again with their values, so both texts are found. ActiveX controls get a warning.

**What failed.** LibreOffice also stores a caption as the result, and writing both broke the phrase around it. The caption
is now used only without a result.

**Test.** `crates/sealdex-extract/tests/extract/displayed_text.rs`.
