# The slide footer of an ODP or PPT was not indexed

Found by a model tester.

**How it showed.** A footer that LibreOffice saved and displays was not found.

**Cause.** ODP declares it outside the slide. For PPT, the library requires instance 3 of the container, and the file has 0.

**Fix.** The three declarations and the strings of every header and footer container are read.

**Test.** `crates/sealdex-extract/tests/extract/displayed_text.rs`.
