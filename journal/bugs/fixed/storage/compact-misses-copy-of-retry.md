# `compact` left the copy that a retried put had uploaded

Found by a model tester.

**How it showed.** A 3 MB text was put, retried through another gateway and deleted. Its second copy stayed for 15 s after `compact` had returned.

**Cause.** The retry was deduplicated, so its object never entered the catalog. Servers keep such a file until its session ends, and uploads share a session for 10 s.

**Fix.** `compact` waits up to 15 s for the upload sessions that were open at its start. Closing them instead would abort the streamed uploads of other users.

**Cost.** `compact` takes up to 10 s after an upload, and 15 s beside a long one.

**Test.** `test_compact_purges_the_copy_of_a_deduplicated_retry` in `tests/known_bugs/test_purge.py`.
