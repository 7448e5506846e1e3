# The command line panics if its output is on a full disk

Found by a model tester.

**How it showed.** `add` and `label` exit with 101, and `add` stops at its first warning.

**Cause.** `println!` and `eprintln!` panic on a failed write.

**Fix.** The binary has its own two macros. They note a failed write, the command does all its work, and it then exits with 1.

**Test.** `test_full_disk_of_the_output_causes_no_panic` in `tests/known_bugs/test_command_line.py`.
