# One file that exceeds the gateway's spool stops `add`

Found by a model tester.

**How it showed.** Every run ends with "stopped after 0 of 22 files", before the files that would fit.

**Cause.** The gateway answers `unavailable`, which `add` takes for an outage.

**Fix.** That error fails only its file, unless `/health` fails too or the file has at most 64 KiB.

**Other options.** Treating every `unavailable` so would retry each file for 20 s while the servers' disks are full.

**Test.** `test_file_that_exceeds_the_spool_stops_no_other_file` in `tests/known_bugs/test_command_line.py`.
