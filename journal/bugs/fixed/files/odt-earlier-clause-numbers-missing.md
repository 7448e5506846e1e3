# An ODT lacked the clause numbers from before a tracked change

Found by a model review.

**How it showed.** After the tracked deletion of clause 2, the clause had no number, and the next had only its new one.

**Cause.** OpenDocument stores deleted paragraphs before the body, and its lists had one set of counters.

**Fix.** Its paragraphs use `office/paragraphs.rs`, with counters for each version. Deleted paragraphs are counted where the body
refers to them.

**Cost.** A deleted item continues the latest list of its style, which is wrong if a whole list was deleted.

**Test.** `each_version_of_an_open_document_has_its_own_numbers` in `crates/sealdex-extract/tests/extract/clause_numbers.rs`.
