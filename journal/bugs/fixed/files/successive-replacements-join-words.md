# A word that two reviewers replaced in turn was not found

Found by a model tester.

**How it showed.** One reviewer replaced "best" by "reasonable", and another replaced that. The earlier version read
`bestreasonable`, in ODT, DOCX, DOC and RTF.

**Cause.** Text that was both inserted and deleted counted as deleted, and so as part of the first version.

**Fix.** Such text is in neither the first nor the last version. It gets two readings: in the position of the insertion after
it, and as a word of its own. Adjacent deletions of two authors, and all deletions of an ODT, are also separate words.

**What failed, and what remains.** Marks alone were not enough: a DOC that LibreOffice saves has two deletions and no mark of
the insertion. The DOC library has no model of changes, so a copy turns such text into a superscript, which is read both
ways. There its words are found, but not a phrase that skips its replacement.

**Cost.** A DOC with such text is parsed a third time. The deleted part of a word is also a word in an ODT.

**Test.** `text_that_was_inserted_and_then_deleted_is_a_version_of_its_own` and
`adjacent_deletions_of_two_authors_are_also_separate_words` in `crates/sealdex-extract/tests/extract/tracked_changes.rs`.
