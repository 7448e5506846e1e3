# A copy escaped its wall if the original was new

Found by a model tester.

**How it showed.** A walled file was saved and copied to a public directory between two runs. The copy was stored without the
label, with exit status 0.

**Cause.** Files were decided one by one, against the documents from before the run.

**Fix.** All labels and refusals are planned before the first upload. A file is checked against the labels that its equals get,
and also fails if one of them is refused for its path.

**Cost.** The command holds the planned labels of all files in memory.

**Test.** `copy_of_a_file_that_is_new_in_the_same_command_is_refused` in `crates/sealdex/tests/cli/sync_walls.rs`, and the seeded
model in `sync_model.rs`.
