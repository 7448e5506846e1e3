# An edited and renamed ZIP file is stored without the wall of its members

Found by a model tester.

**How it showed.** A change by query had walled the members of an archive. Its next version, under another name, was public.

**Cause.** A new file needs the protected labels of a vanished one, but only the members had them.

**Fix.** Where no rule applies, a new ZIP file fails while a stored one has vanished, until `--moved-from` or `--allow-missing-labels`.

**Test.** `edited_and_renamed_archive_fails_where_no_rule_covers_it` in `crates/sealdex/tests/cli/sync_safety.rs`.
