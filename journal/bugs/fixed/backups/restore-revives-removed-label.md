# A restore put back a protected label that was removed while it ran

Found by a model tester: 14 of 16 acknowledged removals were undone.

**Cause.** A part copies the protected labels of the versions that it replaces. Its publication looked only for labels that those had gained since.

**Fix.** It also looks for copied labels that they have lost, and the part is built again. A stream of removals would invalidate all three builds, so
the last one excludes conditional updates before it reads the labels, instead of just before it publishes. The publication must not exclude them a second time:
it would wait for the updates that wait for it.

**Cost.** During that third build, conditional updates wait, and get 429 if it outlasts their timeout.

The same exclusion ends the 504 that a restore got while its documents kept gaining a walled label.

**Test.** `import_keeps_no_label_that_is_removed_while_its_part_is_built`, and `test_restore_finishes_while_documents_gain_a_walled_label` in `tests/known_bugs/test_backups.py`.
