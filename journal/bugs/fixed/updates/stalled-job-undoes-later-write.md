# A job without a key that waited in a paused gateway undid later writes

Found by a model tester.

**How it showed.** The gateway paused for 3 s, and the client gave up. Its deletion by query then deleted a later put, and its import
revived a later delete.

**Cause.** The check for a stall exempted the steps of jobs, and a job tracks writes only from its creation.

**Fix.** After a stall, such a job begins only if no document was written since its arrival, and has no further step once its client has
disconnected.

**What remains.** A job that stalls after its start goes on while a proxy keeps its connection open. Refusing it too would fail every long
job after any pause of a second.

**Test.** `test_stalled_jobs_without_a_key_undo_no_later_write` in `tests/known_bugs/test_job_histories.py`.
