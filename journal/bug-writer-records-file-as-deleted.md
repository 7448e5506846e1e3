# A writer behind a wall can record a walled file as deleted

Found by a model review. **This is still open.**

**How it shows.** A restricted writer that knows the path and the bytes of a walled file without a document sends their fingerprint to `/v1/added-files/insert`. Each `add --sync` then
reports the file as skipped, with exit status 0. `add` without `--sync` stores it.

**Cause.** All writers share one set of fingerprints. They are hashes, so the gateway cannot check them against the caller's rights.

**Fix to try.** Let the gateway derive a version's fingerprint from a document that the caller may write, and refuse others from a restricted caller. No fix was built.

**Test.** `test_writer_behind_a_wall_cannot_record_a_walled_file_as_deleted` in `tests/known_bugs/test_shared_idempotency_keys.py`, marked as expected to fail.
