# A file counts as deleted after a put of its bytes through the API

Found by a model tester.

**How it showed.** Once it had moved, `add --sync` skipped it.

**Cause.** The put has no source, so the entry was left without a document.

**Fix.** If the ID has a document with the same bytes and no source, the entry is reported as retired, with that document's
labels.

**Test.** `file_whose_document_was_stored_again_without_a_source_is_no_deleted_one` in
`crates/sealdex/tests/cli/sync_presence.rs`.
