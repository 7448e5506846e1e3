# A phrase is lost across a PDF page break after an abbreviation

Found by a model tester.

**How it shows.** A page ends with `Smith v.` above a footer that has the size of the next page's header. `"Smith v. Jones"` misses the file.

**Cause.** A side effect of joining smaller body text across pages. That left the larger text unjoined if it ended a sentence, as any period seemed to.

**Fix.** Only a word of four or more lowercase letters counts as the end of a sentence there. After any other, both joins are indexed.

**Test.** `test_phrase_continues_on_the_next_page_after_an_abbreviation` in `tests/known_bugs/test_files.py`.
