# One request for directory labels aborts the gateway

Found by a model tester.

**How it showed.** 120 long directories and 8,000 rules, in under 1 MiB, aborted a gateway under `ulimit -v` of 8 GiB.

**Cause.** The reply has a label for each directory and rule, and none was charged.

**Fix.** The rules may give one directory 1 MiB of labels, which is tested as they are built. The answers and the cache of parent
directories are charged after each directory, and the request then yields its thread.

**Test.** `labels_of_directories_are_limited_and_charged` in `sealdex-gateway`.
Under limits on memory and CPU time: `test_too_many_directory_labels_are_refused` in `tests/known_bugs/test_limits.py`.
