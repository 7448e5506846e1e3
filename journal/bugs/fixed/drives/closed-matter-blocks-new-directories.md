# A removed walled directory fails the files of every later new directory

Found by a model tester.

**How it shows.** One `add --sync --delete` deletes all documents of a directory with a walled rule, and the directory is removed later.
From then on, the files of every new directory without labels fail, even under `--public`. The message does not name the remedy, `sealdex
rule remove`. The fifth release did not have this.

**Cause.** `settle_vanished_rules` records a directory as left only if its entries would have identified a rename, and only if no new
directory appears in the same run. Entries of deleted documents now count, which fixed the case of `sealdex delete`.

**Fix.** Only directories that existed when the rule's directory left are its [candidates](../../../decisions/drives/vanished-rules.md). The message names `sealdex rule remove`.

**Test.** `test_directory_whose_documents_were_deleted_blocks_no_later_directory` in `tests/known_bugs/test_moved_rules.py`.
