# The second synchronization deleted a lost mount

Found by a model tester.

**How it showed.** A scanner wrote one file into an empty mount point. The first `add --sync --delete` refused to delete, but
stored that file. The second deleted all 50 documents, with exit status 0.

**Cause.** Any stored file that existed counted as proof that its directory was mounted.

**Fix.** A file that is stored under a directory that has lost all its files gets a marker before its upload, and is no such proof
until a deletion with `--expected-count` has ended the state. `add FILE` lists no directory, so it samples 20 documents of the
nearest stored one. Edited files count only if they are as many as the vanished ones.

**Other options.** Refusing the new files would keep today's scans out of the index. My first sample asked only whether a path
exists, and the mount point's own `.DS_Store` defeated it in the test. It now compares the bytes.

**Cost.** Adding a new file by itself takes about one more search, get and fingerprint lookup. A run in which a file has vanished
looks up a marker for each document. Not measured.

**Test.** `file_in_an_empty_mount_point_does_not_end_the_refusal` in `crates/sealdex/tests/cli/sync_deletions.rs`.
