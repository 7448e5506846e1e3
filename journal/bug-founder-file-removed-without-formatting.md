# A founder deletes `founder` without formatting, so a new cluster never starts

Found by a model tester. **This is still open.**

**How it shows.** The servers of a new cluster first start on data directories that are not empty, as with `--log-file` inside
them. There is never a leader, even after the directories are emptied. Only a new `init` helps.

**Cause.** `format_at_first_start` in `bundle.rs` removes `founder` also when it did not format.

**Fix to try.** Format if there is no `log/identity`, and remove `founder` only once that identity is this server's.

**Test.** `test_founder_keeps_its_marker_until_it_has_formatted` in `tests/known_bugs/test_storage.py`, marked as expected to
fail.
