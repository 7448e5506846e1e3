# Slide footer of an ODP or PPT is not indexed

Found by a model tester. **This is still open.**

**How it shows.** A slide with a footer, saved as ODP or PPT by LibreOffice, which displays it again.

**Cause.** For ODP, `open_odf_element` has no case for the declarations of footers, headers and dates. For PPT, office_oxide
requires instance 3 of the slide's container, and the file has 0.

**Fix to try.** Read the three declarations, and the strings of any header and footer container.

**Test.** `test_file_matches_as_displayed` in `tests/known_bugs/test_files.py`, marked as expected to fail.
