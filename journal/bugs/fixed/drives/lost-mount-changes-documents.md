# A lost mount deletes, replaces or gives away documents

Found by a model tester.

**How it showed.** A mount that was lost during a run got a thirtieth of its documents deleted. A delivery into the empty mount point deleted the stored
messages. Copies took the documents of unmounted files, and counted as proof of the mount.

**Cause.** Lost directories were found only in the first listing, and restrained only deletions.

**Fix.** Both listings find them. Their documents are replaced only by the same file or after `--expected-count`, and a pair without an equal birth time or a
rename is a copy.

**Test.** `mount_that_is_lost_during_the_command_loses_no_document` and `neither_copies_nor_deliveries_take_the_documents_of_unmounted_files` in
`crates/sealdex/tests/cli/sync_safety.rs`.
