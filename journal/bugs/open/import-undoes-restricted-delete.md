# An import undoes a restricted delete if its line has other labels

Found by a model tester.

**How it shows.** A caller with a wall or a rule, or a deletion by query, deletes a document while an import runs. The document returns if its
line has other labels than the deleted version, although that delete could have removed it too. If the rule or the query tests words, any
difference is enough.

**Cause.** The log has a hash of what the delete read, but not its rule or its query. The import cannot evaluate either, and prefers storing a
line to dropping one that the deleter was not allowed to remove.

**Why it stays.** Seals now record the kind of each write, but a kind does not say which versions a delete covers. These were analyzed, and none was built:

| Considered | Objection |
|---|---|
| Logging the rule or the query | A rule can have thousands of walls, and its size would show servers who deletes |
| Logging the caller's name and the version of the access settings | A signed-in caller's groups come from its token, and a query has no name |
| Logging hashes of the few labels that made the deleted version match | It covers a line with further labels, but not one that another grant or alternative allows |
| Omitting every line after such a delete | A walled user could then drop the line of a document that it may not remove |

**Test.** `test_import_keeps_a_delete_that_could_have_removed_its_version` in `tests/known_bugs/test_job_histories.py`, marked as expected to fail for other labels.
