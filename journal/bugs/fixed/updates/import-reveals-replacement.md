# Servers saw whether an import replaced a stored document

Found by a model review.

**How it showed.** An import of a line without content scanned the segments only if its ID was stored. An import in batches also read that record.

**Cause.** The search for documents with content, which keeps such a line from erasing one, was skipped unless an imported ID was live.

**Fix.** Every import with such a line sends that search to each run, also before each publication and each batch. A batch uses its result
instead of reading the record. A record is still read if it may have content: the import then fails or skips the line. All replaced records
are read if the search fails or takes over 2 seconds, because an import must not need the segments.

**Cost.** One small search of each segment, and one for each batch. While segments are unreachable, an import waits 2 seconds, and one in batches does so
for each batch.

**Test.** `test_servers_do_not_see_whether_an_import_replaces_a_document` in `tests/known_bugs/test_access.py`.
