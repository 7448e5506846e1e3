# A server changes a foreign data directory before it refuses it

Found by a model tester.

**How it shows.** A server is started on a directory of another cluster that runs 0.1.0. It exits, but has converted
`log/identity`, which that release then cannot read.

**Cause.** `read_identity` converts the file before `open_replica` compares the owner.

**Fix.** Reading the identity changes nothing. It is converted after the check of its owner.

**Test.** `test_refused_data_directory_is_unchanged` in `tests/known_bugs/test_storage.py`.
