# `/text` ignores `If-Match`

Found by a model tester.

**How it showed.** It answers 200 for another version, so the page can show one version's labels with another's text.

**Cause.** `routes/text.rs` never reads the condition.

**Fix.** It checks `If-Match`. It ignores `If-None-Match`, because its reply also depends on the query.

**Test.** `test_text_of_another_version_is_refused` in `tests/known_bugs/test_clients.py`.
