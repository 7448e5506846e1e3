# A file lost its document when its ID had another source

Found by a model tester.

**How it showed.** Two directories were synchronized as `.`, and a file moved between them. One command called it unchanged, the
other deleted its document, and every later one skipped it as deleted on purpose.

**Cause.** Equal bytes from another source were accepted without taking over the source, and a version was recorded for a source
that the document did not have.

**Fix.** The file takes over the document if the other source is missing. If both exist, the version is recorded for the ID, and
the other source's synchronization removes it with the document, so the remaining file is stored again. A deletion removes every
recorded version of its source, because an old one also kept a returning file out.

**Other options.** Recording nothing for the second source would bring back a document that a user deleted.

**Cost.** A takeover uploads the file again.

**Test.** `file_keeps_its_document_when_its_id_had_another_source` and `file_that_returns_with_earlier_bytes_is_stored` in
`crates/sealdex/tests/cli/sync_deletions.rs`.
