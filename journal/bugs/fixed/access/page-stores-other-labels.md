# The upload form stored other labels than those typed

Found by a model tester.

**How it showed.** `client:„Müller, Schmidt“` became two labels, and `client:orion、year:2024` one, so a hold or a wall could miss
the file. Replace also changed a kept label's line ends.

**Cause.** `upload.js` knew neither those quotes nor that comma, and `FormData` normalizes the line ends of strings.

**Fix.** `readLabels` knows the quotation marks of queries, and the Chinese, Japanese and Arabic commas. Each label is sent as a
`Blob`.

**Cost.** A label that contains one of those commas needs quotes, as with `,`. The form shows the labels before the upload.

**Test.** `test_upload_stores_the_typed_and_the_kept_labels` in `crates/sealdex-gateway/web/tests/test_page.py`.
