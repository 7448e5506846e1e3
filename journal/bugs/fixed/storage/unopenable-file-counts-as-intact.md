# A stored file that cannot be opened counted as intact

Found by a model review.

**How it showed.** An object had fragments on two of three servers, and one was replaced by a symbolic link to itself. `verify` reported it four times in 15 s, and nothing repaired it.
`status` still said that one more server can be lost, and `status --check` passed. By the code, a wrong owner or mode has the same effect, and segments are treated alike.

**Cause.** `convert_io_error` in `storage/directory.rs` takes only a missing file, a short file and [an error of the medium](../drives/io-error-stops-server.md) for damage. Any other error may be transient,
like a lack of file descriptors, so the scrub only logged it, however long it lasted.

**Fix.** A server that could not open an assigned file at its last check has the fault "cannot open a stored file", and counts as lost in `status`. The search for missing files opens each one, since a model tester found that the first version noticed nothing before the scrub, 30 s after a start. It tries again every 5 s, and its log [names the first such file](unopenable-files-flood-log.md).

**What was rejected.** Treating the file as damaged. It is probably intact, and one wrong `chown` on all servers would then delete every spare fragment.

**Test.** `test_fragment_that_cannot_be_opened_counts_as_lost_until_it_can` in `tests/known_bugs/test_storage.py`.
