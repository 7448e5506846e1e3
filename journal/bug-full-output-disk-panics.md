# The command line panics if its output is on a full disk

Found by a model tester. **This is still open.**

**How it shows.** `add` and `label` exit with 101, and `add` stops at its first warning.

**Cause.** `println!` and `eprintln!` panic on a failed write.

**Fix to try.** Write through `write_output`, and ignore a failure of standard error.

**Test.** `test_full_disk_of_the_output_causes_no_panic` in `tests/known_bugs/test_command_line.py`, marked as expected to fail.
