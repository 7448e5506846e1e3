# A stored file that cannot be opened is not repaired, and counts as intact

Found by a model review. **Open. No fix was attempted, and one may exist.**

**How it shows.** An object had fragments on two of three servers, and one was replaced by a symbolic link to itself. `verify` reported it four times in 15 s, and nothing repaired it.
`status` still said that one more server can be lost, and `status --check` passed. By the code, a wrong owner or mode has the same effect, and segments are treated alike.

**Cause.** `convert_io_error` in `storage/directory.rs` takes only a missing file, a short file and [an error of the medium](bug-io-error-stops-server.md) for damage. Any other error may be transient,
like a lack of file descriptors, so the scrub only logs it, however long it lasts.

**Plan.** Treat an error that belongs to one file and outlasts several scrubs as damage, or count its server as lost in `status`.

**Test.** `test_fragment_that_cannot_be_opened_is_repaired_or_counts_as_lost` in `tests/known_bugs/test_storage.py`, marked as expected to fail.
