# The struck text of an HTML redline was not displayed

Found by a model tester.

**How it showed.** Phrases across `del` and `ins` and wide proximities were missed, and an unclosed `del` hid the rest of the
page.

**Cause.** `del` was read as a tracked deletion, although a browser displays it.

**Fix.** The page is displayed as in a browser, and the versions before and after the changes are further readings.

**Cost.** A page with changes is tokenized twice.

**Test.** `doc_and_html_have_both_versions` in `crates/sealdex-extract/tests/extract/tracked_changes.rs`.
