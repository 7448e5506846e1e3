# A deletion by `bo?` took a document with `boss`

A model found this by reading [another fix](documented-matches-are-missed.md). No release had it.

**Symptom.** A deletion by `bo?` or `bot~1` took texts with `boss`, although `?` and an edit stand for one letter.

**Cause.** The index has `ss` for `ß`, so a search that must find `Straße` by `stra?e` also finds `strasse`. A deletion took every match of the search.

**Fix.** A deletion takes only the documents that also match with one character for each `?` and each edit. The dry run lists the others as excluded.

**Cost.** One more search for such a deletion. A deletion by `stra?e` keeps `Straße`, as before.

**Test.** `test_delete_by_query_never_reads_two_letters_as_one` in `tests/known_bugs/test_queries.py`.
