# Download returned another version than the page showed

Found by a model tester.

**How it showed.** A colleague replaced the open document, and Download gave the new bytes without a notice.

**Cause.** `reader.js` sent no `If-Match`, neither for the content nor for the text.

**Fix.** Both requests send the ETag of the displayed metadata. On 412 the dialog loads the new version, and a download says that
nothing was downloaded.

**Cost.** A change of labels also needs a second click.

**Test.** `test_download_has_the_displayed_version` in `crates/sealdex-gateway/web/tests/test_page.py`.
