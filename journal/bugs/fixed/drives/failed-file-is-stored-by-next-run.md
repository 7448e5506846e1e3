# A file that one synchronization refuses is stored by the next

Found by a model tester.

**How it showed.** A walled or deleted file failed. After a rename or another save, or because the same run had replaced its former document, the next run
stored it without the label.

**Cause.** Only possible versions of deleted files were recorded.

**Fix.** Every failed file that has or needs a protected label, or has deleted bytes, gets an entry. No document is replaced while a failed file may continue
it.

**Test.** `failed_file_keeps_its_evidence_for_later_runs` in `crates/sealdex/tests/cli/sync_safety.rs`.
