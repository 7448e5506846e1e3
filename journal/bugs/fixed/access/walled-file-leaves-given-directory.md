# A walled file lost its label by leaving its directory

Found by a model review.

**How it showed.** `add` stored walled files without their label after a move to another client's directory, after a move out of
the given directories with an edit or with a label that no `add` had seen, and in a directory whose documents were all deleted.

**Cause.** A rule's label stood in for any walled label of the same name. Origins outside the given directories were ignored. A
directory required only recorded labels.

**Fix.** Only a copy may replace a walled label. The names of labelled files are recorded for the whole host. An origin outside
the given directories is looked up by a search for the file name, which gives its present labels and whether its file exists. If
it is not found, the file fails, as does a new file in a directory whose files have all lost their documents.

**Other options.** Matching names across the host had been removed once, because it refused every `notes.txt`. The search avoids
that while the walled file exists and the caller can see it. An index of content hashes would also find a renamed file, but
changes every record. A file that leaves the given directories, is edited and is renamed has no evidence left, and neither has a
directory whose files and documents are all gone.

**Cost.** 16 bytes for each labelled file and for each label. While a wall or hold exists, a renamed copy of a file outside the
given directories needs `--keyword` or `--allow-missing-labels`. A writer behind a wall could test whether a walled file has a name,
until [these fingerprints became private](walled-writer-tests-file-names.md).

**Test.** `file_that_moves_to_another_client_is_refused` and
`file_from_outside_the_given_directories_needs_the_labels_of_its_document` in `crates/sealdex/tests/cli/sync_walls.rs`. Two tests
in `drives.rs` expected the unlabelled files to be stored, and now expect refusals.
