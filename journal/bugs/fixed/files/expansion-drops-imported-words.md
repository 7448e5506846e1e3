# The expansion of a container dropped its imported words

Found by a model tester.

**How it showed.** An earlier release imported a ZIP file with `file.words`. After the upgrade no search found them. A new import lost them too.

**Cause.** A container's record loses its words, and members got only its labels.

**Fix.** Each member gets the words that follow the analysis in the record, apart from those of the file's name. Over 1,000 go only to the first member.

**What remains.** A container that was expanded before this fix has lost them. So does one whose record has no analysis, and a line that replaces an
expanded container.

**Test.** `members_get_the_words_that_an_import_has_supplied_for_their_container`.
