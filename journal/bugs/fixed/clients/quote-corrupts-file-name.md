# An upload corrupted a file name with quotation marks

Found by a model tester.

**How it showed.** `The "Vega" memo.txt` was stored as `The %22Vega%22 memo.txt`, so a hold on `name:vega` missed it.

**Cause.** Browsers, curl and httpx write a quotation mark, CR and LF in a multipart file name as `%22`, `%0D` and `%0A`, and the
gateway did not decode them.

**Fix.** The gateway decodes the three. Clients do not escape `%`, so if the end of the document's ID spells the same name, that
spelling is used.

**Other options.** Decoding alone would change a real `%22` in a name that `add` sends. A form field for the name would fix only
the page.

**Cost.** Names that are stored already keep `%22`, because they cannot be told from real ones without their uploads.

**Test.** `test_upload_keeps_quotation_marks_and_percent_signs_of_a_file_name` in `crates/sealdex-gateway/web/tests/test_page.py`.
