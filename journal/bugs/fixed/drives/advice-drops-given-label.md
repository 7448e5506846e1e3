# A printed command lacked the label of the command that had failed

Found by the planner's model, once it saved files with backups of any name.

**Symptom.** `add FILE --keyword=tag` failed for a missing walled label, and advised `add FILE --allow-missing-labels`. That stored the file without `tag`.

**Cause.** The advice had only the labels of stored documents.

**Fix.** `check_protected_labels` repeats the given labels too.

**Test.** `keep_renamed_version` in the planner's model.
