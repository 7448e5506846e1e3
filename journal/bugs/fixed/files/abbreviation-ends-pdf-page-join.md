# A phrase is lost across a PDF page break after an abbreviation

Found by a model tester.

**How it shows.** A page ends with `Smith v.` above a footer that has the size of the next page's header. `"Smith v. Jones"` misses the file.

**Cause.** A side effect of joining smaller body text across pages. That left the larger text unjoined if it ended a sentence, as any period seemed to.

**Fix.** Only a word of four or more lowercase letters counts as the end of a sentence there. After any other, both joins are indexed.

That still lost `"cert. denied"`, as a second model tester found. A sentence now ends only if the next line in the same size begins with a capital,
and the word is not in a short list of abbreviations that a capital can follow, such as `excl.`. Without the condition on the size,
a smaller paragraph that continued in lower case was also joined to the sentence before it.

**Test.** `test_phrase_continues_on_the_next_page_after_an_abbreviation` in `tests/known_bugs/test_files.py`,
and `phrase_spans_a_page_break_after_a_long_abbreviation` in `crates/sealdex-extract/tests/extract/reading_order.rs`.
