# `/text` ignores `If-Match`

Found by a model tester. **This is still open.**

**How it shows.** It answers 200 for another version, so the page can show one version's labels with another's text.

**Cause.** `routes/text.rs` never reads the condition.

**Fix to try.** Check it, as the route of the content does.

**Test.** `test_text_of_another_version_is_refused` in `tests/known_bugs/test_clients.py`, marked as expected to fail.
