# A writer behind a wall could test the names of walled files

Found by a model tester.

**How it showed.** `add` refused a new file in an open directory exactly if a walled file anywhere on the host had its name.

**Cause.** The names of labelled files are recorded for the whole host, and any writer could look up any fingerprint.

**Fix.** Their keys have a reserved prefix, and the gateway returns such fingerprints to no caller with a restriction.

**Other options.** Skipping the check in `add` would leave the request open to any other client. Keys that the gateway hashes with
a secret would not survive a restore into another cluster.

**Cost.** Any refusal by name answers the question, so a restricted caller has no check for a file that was both edited and moved out
of the given directories. Such keys have 40 bits, and one other key in 16 million has the prefix by chance. The fingerprints by
path, by bytes and by name within an added directory are still found by every writer, as in the previous release.

**Test.** `writer_behind_a_wall_cannot_test_the_name_of_a_walled_file` in `crates/sealdex/tests/cli/sync_walls.rs`.
