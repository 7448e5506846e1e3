# A founder deletes `founder` without formatting, so a new cluster never starts

Found by a model tester.

**How it shows.** The servers of a new cluster first start on data directories that are not empty, as with `--log-file` inside
them. There is never a leader, even after the directories are emptied. Only a new `init` helps.

**Cause.** `format_at_first_start` in `bundle.rs` removes `founder` also when it did not format.

**Fix.** A founder formats a directory that has none of `log/identity`, `files` and `heads`. It exits and keeps `founder` if the identity is another server's.

**Test.** `test_founder_keeps_its_marker_until_it_has_formatted` and `test_founder_formats_a_directory_that_holds_its_log_file` in `tests/known_bugs/test_storage.py`.
