# An upload's file name is dropped if it is encoded or not UTF-8

Found by a model tester. **This is still open.**

**How it shows.** With only `filename*=`, or a Latin-1 name, the file is stored without a name or a warning. The form of .NET is
stored undecoded. A hold on `name:` misses the file.

**Cause.** `routes/upload.rs` takes a name that multer cannot read for an empty one.

**Fix to try.** Prefer `filename*`, and answer 400 for an unreadable name.

**Test.** `test_file_name_is_kept_or_refused` in `tests/known_bugs/test_clients.py`, marked as expected to fail.
