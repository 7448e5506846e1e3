# The members of an imported file can stall a deletion by query

Found by a model tester, by reading.

**How it showed.** A deletion by query analyzes the text of each member of a mailbox. In an import line, each of any number of members can
name all of the text, so the time was the product of both. With 2,000 members of 1.4 MB, a dry run had no reply in 30 s from a debug build.

**Cause.** Only the parsers bound the members and keep them disjoint.

**Fix.** The text, fields and labels of all members are summed first. Above 1 GiB, the file counts as one that matches only in part, so the deletion keeps it and lists it.
Refusing such an import would not have covered stored files.

**Test.** `members_that_repeat_too_much_text_do_not_match` in `sealdex-client`, and `test_deletion_by_query_keeps_a_file_whose_members_repeat_its_text` in `tests/known_bugs/test_limits.py`.
