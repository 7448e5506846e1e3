# Another job's `add` ended the refusal for a lost mount

Found by a model tester, in two forms.

**How it showed.** During a lost mount, a hook added one file through a link to the mount point, or a job synchronized a new
subdirectory. The drive's next `add --sync --delete` deleted all 50 documents of the mount, with exit status 0.

**Cause.** A lost directory above the given paths was sought in one spelling, and only if the paths had no documents. A file had one
marker, for the nearest lost directory, and any successful deletion removed all markers that it saw.

**Fix.** Each command that stores a file looks for lost ancestors in every spelling, up to the first with an intact file. The file
gets a marker for each, and a command removes only the markers for its own directories.

**Other options.** Keeping the markers was not enough: the subdirectory's job also stored new files without one.

**Cost.** About one more search, get and fingerprint lookup for each spelling of each given directory with a changed file. Not measured.

**Test.** `file_in_a_linked_mount_point_does_not_end_the_refusal` and `synchronization_of_a_subdirectory_does_not_end_the_refusal` in
`crates/sealdex/tests/cli/sync_deletions.rs`, and `lose_mount` in the model.
