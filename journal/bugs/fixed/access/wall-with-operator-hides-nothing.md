# A wall with `OR` beside a quoted term hid nothing

Found by a model tester.

**Symptom.** `--deny '"project falcon" OR "project eagle"'` was accepted and hid neither phrase. So did each keyword that a search
refuses, such as `to:Smith and Jones` or `date:>2004`.

**Cause.** A rule is stored in lower case, where `or` is ambiguous, and every parse error was ignored. A keyword with a quote was not
split into items.

**Fix.** A denied keyword hides every meaning that the refusal offers (`spellings.rs`, shared with stored holds), and its quoted items.
A new keyword with a field or an operator that still has no meaning gets 400. Refusing a stored one would lock its people out, so it hides
whatever its operands find: `falcon /s merger` hides both words, `date:>2004` the period `2004..`, and another invalid date every dated document.
[One unquoted label](wall-on-label-hides-its-words.md) is not split in this way.
A stored `a NEAR b` is in lower case, and cannot be told from the phrase that it now hides. The changelog says to replace it.

**Cost.** `client:Smith and Jones` now also denies `client:Smith AND Jones`, so it waits for reindexing as a denied word does.

**Tests.** `a_wall_hides_what_a_search_for_its_keyword_finds` in `crates/sealdex-client/src/tests/label_meanings.rs`, and
`wall_on_an_invalid_search_is_refused` in `crates/sealdex-gateway/tests/http/wall_labels.rs`.
`a_stored_wall_on_an_invalid_search_hides_what_it_was_meant_to` shows the stored keywords.
