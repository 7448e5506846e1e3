# The variants of a label matched in searches, grants, removals and deletions

Found by two model testers.

## How it showed

- `client:acme` found, granted and deleted a document with `adverse client:acme` or `title:Claim against former client: Acme`.
- A grant of `client no:1042` was stored as `no:1042`, and reached `employee no:1042`.
- Removing `matter no:1042` also removed `invoice no:1042`. Removing `client:acme year:2019` also removed `client:acme`.
- The label `subject:New hearing date: 2003-05-06` replaced the date of its message.

## Cause

So that a mistyped label could not escape a wall, a record also had every label that `list_implied_labels` read into it, under
the terms of real labels. Removals and `require` used the same function to guess what was meant.

## Fix

A label is its whole string. Its variants are folded and indexed as `name:Uvalue`, or `U:value` without a name, which only walls
and holds query. Both forms belong to a label field, so a wall on a label is still a lookup in an array. A grant keeps its whole
keyword, and one that may be a list or a typing error is refused with the quoted spelling.

A stored hold on `date:2003` covered the message above. A range cannot list variant terms, so such a document has one marker, and
a hold treats its date as unknown.

Stored segments have the old terms, and nothing in them tells a variant from a label. Record format 3 has the new ones, and runs
of earlier releases are rebuilt before any search. The tail, gets and updates convert each record as they read it.

## Rejected

- Searching old segments and checking the records of each result: every search would read records, and show the servers its results.
- Repairing stored grants: their first words are lost. They now reach only the label that they spell, which is less.

## Cost

Searches get 503 after the upgrade until the runs are rebuilt. A search for `client:acme` no longer finds `client: acme`. A hold
with a date covers each document with a date inside a label, unless its other terms rule that out.

## Tests

`tests/label_meanings.rs` in `sealdex-client`, and `variants_that_format_2_indexed_as_labels_remain_only_for_walls`.
