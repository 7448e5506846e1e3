# One file that exceeds the gateway's spool stops `add`

Found by a model tester. **This is still open.**

**How it shows.** Every run ends with "stopped after 0 of 22 files", before the files that would fit.

**Cause.** The gateway answers `unavailable`, which `add` takes for an outage.

**Fix to try.** Probe `/health` for that code too, and fail only that file.

**Test.** `test_file_that_exceeds_the_spool_stops_no_other_file` in `tests/known_bugs/test_command_line.py`, marked as expected
to fail.
