# A name that is not UTF-8, or a dangling link, blocks every deletion of a drive

Found by a model tester.

**How it showed.** A drive had a file with a Latin-1 name, or a link without a target, such as an editor's lock `.#memo`. Each `add --sync --delete` reported it as failed,
and kept the documents of all vanished files. `add FILE --skip` failed too. A named pipe failed every night as well.

**Cause.** Both counted as unreadable paths, to which any vanished file may have moved.

**Fix.** A file whose path cannot be an ID is hashed and fails like any other, so it keeps only the documents with its bytes, name or birth time. It also keeps those with a protected label, of which it may be an
edited version. A link's target may be a share that is not mounted, so a dangling link still blocks deletions, until `--skip` records it like an empty file. That also applies to a pipe or a device.

**Tests.** `test_unreadable_name_does_not_block_deletions`, `test_file_with_an_invalid_name_keeps_the_document_that_it_may_continue` and `test_skipped_pipe_no_longer_fails` in `tests/known_bugs/test_drives.py`.
