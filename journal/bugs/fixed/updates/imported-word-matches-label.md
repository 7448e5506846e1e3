# An imported word matched a label query and a grant

**Found by** a model review. A file that was imported with `"words": ["client:acme"]` was found by `client:acme`, and a key that requires that label could read it. So did an entry with a space.

**Cause.** Labels and words share one term, and further terms tell them apart only where the text analyzer can produce the word. It produces none with a colon or a space, but `words` was indexed as given.

**Fix.** A record stores such an entry under an internal term, wherever it came from: `words`, an exported `analysis`, a backup or an earlier record. The entry is also analyzed as text, so its words and its phrase find it.
It has the variant terms of a label, so a wall or a hold that covered the document still does.

**What was rejected.** Refusing the entry: earlier exports and backups would not load. Only splitting it into words: stored walls would cover less.

**Cost.** A stored file keeps the old term until it is indexed again after the upgrade. An export gives an entry of 255 or 256 bytes with a hash in place of its end.

**Tests.** `imported_word_matches_as_text_and_not_as_a_label` and `imported_word_satisfies_no_grant_and_stays_behind_its_wall`.
