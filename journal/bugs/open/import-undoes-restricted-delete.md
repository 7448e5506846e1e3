# An import undoes a restricted delete if its line has other labels

Found by a model tester.

**How it shows.** A caller with a wall or a rule, or a deletion by query, deletes a document while an import runs. The document returns if its
line has other labels than the deleted version, although that delete could have removed it too. If the rule or the query tests words, any
difference is enough.

**Cause.** The log has a hash of what the delete read, but not its rule or its query. The import cannot evaluate either, and prefers storing a
line to dropping one that the deleter was not allowed to remove.

**Why it stays.** A rule can have thousands of walls, and its size would show servers who deletes. Not tried: logging the caller's name and
the version of the access settings, from which the importing gateway could rebuild the rule.

**Test.** `test_import_keeps_a_delete_that_could_have_removed_its_version` in `tests/known_bugs/test_job_histories.py`, marked as expected to fail for other labels.
