# An upload's file name is dropped if it is encoded or not UTF-8

Found by a model tester.

**How it showed.** With only `filename*=`, or a Latin-1 name, the file is stored without a name or a warning. The form of .NET is
stored undecoded. A hold on `name:` misses the file.

**Cause.** `routes/upload.rs` takes a name that multer cannot read for an empty one.

**Fix.** `routes/upload_name.rs` prefers `filename*`, and accepts `filename` in any case. A name that is not UTF-8, or is an
encoded word of mail, gets 400 unless the form has `file_name`.

**Test.** `test_file_name_is_kept_or_refused` in `tests/known_bugs/test_clients.py`.
