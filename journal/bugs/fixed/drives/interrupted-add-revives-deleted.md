# A deleted document returns after an interrupted `add`

Found by a model tester.

**How it showed.** `add` stores a file and is then interrupted. Its document is deleted, and the next `--sync` stores the
unchanged file again. By reading, it also lacks a walled label that it was given meanwhile.

**Cause.** Versions and origins are recorded only when `add` ends.

**Fix.** Before its uploads, `add` records a nonce for each, from which it derives the `Idempotency-Key`. A later `--sync` that
finds a nonce but no document repeats the put under that key. If the first had applied, the put changes nothing, the document is
still absent, and the file is recorded as deleted. `add` also records its files when it stops at an error, and every 10 s or more
during the uploads.

**Other options.** A record of the intent alone cannot tell a deleted document from one that was never stored, so every file that
the interrupted command had not reached would fail. If the gateway recorded the version with the put, each put would rewrite a set
of up to megabytes, and a crash could still fall between the two commands.

**Cost.** One temporary fingerprint for each upload. The uploads pause for a checkpoint, at most a twentieth of the time. [Another
API key](interrupted-add-is-resumed-with-another-key.md) did not recognize the last uploads, and that fix has replaced the repeated put with a query.

**Test.** `document_of_an_interrupted_command_stays_deleted` and `file_of_an_interrupted_command_is_stored_when_it_returns` in
`crates/sealdex/tests/cli/sync_evidence.rs`. The seeded model in `sync_model.rs` now also deletes after an interruption.
