# A label with a space selected different documents in different commands

Found by a model tester.

**Symptom.** `search 'client:Acme Corp'` found the label, while `hold create` and `delete --query` read `client:acme AND
corp`: the hold missed the document and the deletion took another. `search 'client:Smith and Jones'` was split at `and`.

**Cause.** The refusal of arguments with two readings exempted labels, and a word operator made a label argument a query.

**Fix.** `--query` and `hold create` refuse every string that `search` reads as one term. `search` refuses a label with
`and`, `or`, `not` or a range word, and shows both spellings. `tag:a and not draft` is a query in every command, as before.
The `!` of `client:Yahoo! Inc` no longer splits the label.

**Rejected.** Refusing only if the spaced label exists would make a script fail once somebody adds that label, and would
reveal labels behind a wall.

**Cost.** `--query 'client:acme lease'` needs an `AND`.

**Tests.** `query_options_refuse_plain_words_and_preview_other_queries` in `crates/sealdex/tests/cli/queries.rs`, and
`an_argument_selects_the_same_documents_in_every_command` in `crates/sealdex-client/src/tests/query_properties.rs`.
