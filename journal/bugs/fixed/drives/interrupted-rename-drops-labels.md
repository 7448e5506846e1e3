# The rerun of an interrupted directory rename drops the labels of edited files

Found by a model tester.

**How it showed.** The rerun stored the edited files as new ones, and deleted their documents.

**Cause.** A rename needs a new directory, which the first moves ended.

**Fix.** Edited files move first, with a listing depth that leaves the directory new.

**Test.** `interrupted_rename_of_a_directory_keeps_the_labels_of_its_edited_files` in `crates/sealdex/tests/cli/sync_safety.rs`.
