# The upload form stores other labels than those typed

Found by a model tester. **This is still open.**

**How it shows.** `client:„Müller, Schmidt“` becomes two labels, and `client:orion、year:2024` one, so a hold or a wall can miss
the file. Replace also changes a kept label's line ends.

**Cause.** `upload.js` knows neither those quotes nor that comma, and `FormData` normalizes line ends.

**Fix to try.** Add them to `readLabels`, and append each label as a `Blob`.

**Test.** `test_upload_stores_the_typed_labels` in `tests/known_bugs/test_page.py`, marked as expected to fail.
