# `-o /dev/fd/1` replaces the file that the output is appended to

Found by a model tester. **This is still open.**

**How it shows.** `get ID -o /dev/fd/1 >> all.txt` erases the earlier content of `all.txt`. `export` and `backup` share the
code.

**Cause.** `client/download.rs` resolves the descriptor to its file, and renames over that.

**Fix to try.** Write to a descriptor's path directly.

**Test.** `test_output_to_a_descriptor_appends` in `tests/known_bugs/test_command_line.py`, marked as expected to fail.
