# A terminated export leaves plaintext in a hidden file

Found by a model tester.

**How it showed.** After SIGTERM or SIGHUP, a `.tmp` file with the decrypted documents stays in the output directory, with mode
0600.

**Cause.** `client/download.rs` handles only Ctrl-C.

**Fix.** It handles both signals, and installs the handlers before it creates the file. Against SIGKILL, a download of the
command or the Python client has no name until it is complete (`client/staging.rs`). An export into a directory is unpacked into
`sealdex-incomplete-*`, which a child process removes when the command ends. A power loss, or a kill of both processes, leaves that
directory. So does a kill of the Python client while it renames the file or, without `O_TMPFILE`, copies it.

**Other options.** An unconditional handler of SIGHUP would end a backup that runs under `nohup`, so it is installed only if
`/proc` shows that the signal is not ignored.

**Test.** `test_terminated_export_leaves_no_file` and `test_export_under_nohup_survives_a_hangup` in
`tests/known_bugs/test_backups.py`.
