# An edited export was not indexed as written

Found by a model tester, in the fix for [rebuilt texts](restore-analyzes-rebuilt-text.md).

An amount that was added to a file's `extracted.text` in lower case was not found, and a removed word returned.

**Cause.** The text still looked like one of an earlier export. So the import dropped amounts that `words` lacked, and left the file to be parsed again.

**Fix.** A line whose `analysis` has another hash is known to be edited. Its text is indexed as written, unless that analysis is itself outdated.

**Cost.** An exported text is rebuilt from tokens, so a line that is only renamed may match amounts and compounds that its original did not.

**Test.** `edited_extracted_text_in_lower_case_is_indexed_as_written`.
