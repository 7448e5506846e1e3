# A denied word did not hide a document until it was reindexed

Found by a model tester.

A key with `--deny usc` read 100 files with `15 U. S. C. 78` after the restore of an earlier release's backup. The same holds right after an upgrade.

**Cause.** Restrictions were evaluated on the outdated analysis, while holds treat it as unknown.

**Fix.** If a caller is denied a word, a phrase or a field, an outdated document that nothing else hides is undecided. A search waits for it, also with `allow_outdated`, and
a get, an update or an export gets 503. Hiding such documents was rejected, because results would silently be partial.

**Cost.** Those callers cannot reach outdated documents until the reindexing has. Denied `name:value` labels cost nothing.
The first form of the fix [refused more than that needs](../updates/denied-word-refuses-imports-and-texts.md).

**Test.** `denied_word_refuses_access_to_a_document_that_is_not_indexed_again`.
