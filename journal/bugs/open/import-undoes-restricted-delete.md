# An import undoes a restricted delete if its line matches for another reason

Found by a model tester. **Open** in part.

**How it shows.** A caller with a rule, or a deletion by query, deletes a document while an import runs. The document returns although that delete could have removed
the line too, if the line has other labels than the deleted version and:

- it matches by another grant or alternative, or has other walled labels;
- the match needs a negation, a pattern or over two labels, or the caller's key has a `deny` of its own;
- or the walls have changed since.

If the rule or the query tests words, any difference is enough.

**Cause.** The log has 16 bytes about the delete, but not its rule or its query. The import prefers storing a line to dropping one that the deleter was not allowed to remove.

**What was tried.** Those bytes now [cover a line with the same walled labels and the labels that matched](../fixed/updates/import-undoes-delete-of-equal-labels.md). The kind of a
write, which seals record, does not say which versions a delete covers. These were analyzed, and not built:

| Considered | Objection |
|---|---|
| Logging the rule or the query | A rule can have thousands of walls, and its size would show servers who deletes |
| Logging the caller's name and the version of the access settings | A signed-in caller's groups come from its token, and a query has no name |
| Omitting every line after such a delete | A walled user could then drop the line of a document that it may not remove |

**Test.** `test_import_keeps_a_delete_whose_query_matches_its_version_otherwise` in `tests/known_bugs/test_job_histories.py`, marked as expected to fail.
