# The restore of an earlier backup freed a held file whose word has a modifier letter

Found by a model tester.

**How it showed.** An earlier release held `matter:7 NOT hawai`, which covered a file with `Hawaiʻi`. After a restore of its backup, the file could be deleted.

**Cause.** The restore split the backup's rebuilt text with the current analyzer, which ends a word at `ʻ`. So the analysis that stands for the earlier one already had `hawai`, and the hold was not kept.

**Fix.** That text and the file's name and addresses are split by the rules of analyzer 3.

**Test.** `earlier_export_has_the_words_of_its_own_analyzer`.
