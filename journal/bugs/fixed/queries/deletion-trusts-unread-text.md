# A deletion by query took files on the strength of text that was never read

Found by a model review.

**Symptom.** `delete --query 'client:acme NOT privileged'` selected a damaged, truncated or oversized file whose unread part has
the word. The manual told users to add `NOT has:warning`.

**Cause.** A word that is absent from the index counted as absent from the document. Holds already treated it as unknown.

**Fix.** For a document with a warning, a deletion evaluates the query with each excluded word, phrase, prefix, sender and
recipient assumed present, and an excluded date too if the document has none (`unindexed_text.rs`). What then fails is kept
and listed in `excluded_ids`. Labels, the file name and required words that were read still decide.

**Rejected.** Keeping every document with a warning would make `delete --query client:acme` leave files that certainly match.
Negating the holds' widened query fails for `"lease."`: that rule assumes the label-only marker in both directions.

**Cost.** A deletion with an excluded word reads the record of each match that has a warning. Any warning counts, also one
about list numbers. Such a file is deleted by its ID or by a label.

**Test.** `a_deletion_keeps_a_file_whose_match_depends_on_unread_text` in `crates/sealdex/tests/cli/deletions.rs`.
