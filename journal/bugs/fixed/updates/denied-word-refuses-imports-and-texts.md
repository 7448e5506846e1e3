# A denied word refused imports for ever, and every text after an upgrade

Found by a model tester, in the fix for [an outdated document that escaped a denied word](../backups/outdated-document-escapes-denied-word.md).

A writer with `--deny privileged` got 503 "retry later" for each import of an earlier release's export. After an upgrade it also got 503 for
gets and updates of any text that was not reindexed yet.

**Cause.** Every outdated record counted as a possible match: also the new one, which is never reindexed because it is never stored, and a text of
analyzer version 3, from which version 4 derives the same terms.

**Fix.** A new record is judged by the terms that it has, since its writer supplied it. A stored text of version 3 is too.

**Cost.** Files and older texts still get 503 until they are reindexed, as the upgrade steps say. Parsing a file on demand was not tried.

**Tests.** `key_that_denies_a_word_imports_an_export_of_an_earlier_release` and `denied_word_waits_for_an_outdated_text_that_may_gain_it`.

**Later.** The analyzer now [derives other terms from a text](../queries/keyword-misses-spellings.md), so the exception for texts of version 3 is gone.
