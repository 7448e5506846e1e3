# A late partition of an imported file revives deleted documents

Found by a model tester.

**How it showed.** `sealdex import FILE` sends one request to each gateway. If one gateway is paused, documents that are deleted after the
other partition has begun return.

**Cause.** The command sends a parent key only if the input may have several batches, but one batch also has several requests.

**Fix.** It sends the key whenever there are several requests.

**Test.** `test_late_partition_of_a_file_keeps_a_delete` in `tests/known_bugs/test_import_requests.py`.
