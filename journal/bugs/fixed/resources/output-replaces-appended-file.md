# `-o /dev/fd/1` replaces the file that the output is appended to

Found by a model tester.

**How it showed.** `get ID -o /dev/fd/1 >> all.txt` erases the earlier content of `all.txt`. `export` and `backup` share the
code.

**Cause.** `client/download.rs` resolves the descriptor to its file, and renames over that.

**Fix.** A path that leads into `/dev/fd` is appended to, and descriptor 1 is treated like `-`.

**Test.** `test_output_to_a_descriptor_appends` in `tests/known_bugs/test_command_line.py`.
