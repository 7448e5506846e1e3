# A truncated export counted as complete

Found by a model tester.

**How it showed.** Behind nginx with HTTP/1.0, the gateway was killed during `export_by_query`. The call returned 0.8 of 24 MB,
and the file opened as an earlier export that was among the matches.

**Cause.** `zipfile` searches backwards for any end record, and members are stored uncompressed. The command required the record
at the very end, and the new test showed that it accepted a cut right after such a member.

**Fix.** Both clients require that the last 22 bytes are an end record whose offsets, or those of its ZIP64 locator, add up to the
length of the download.

**Cost.** None.

**Test.** `clients/python/tests/test_truncated_export.py`.
