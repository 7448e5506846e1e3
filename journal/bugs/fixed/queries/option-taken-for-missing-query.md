# An option is taken for a missing query

Found by a model tester.

## Symptom

`label --query $EMPTY --dry-run --add x` labelled the documents that say "dry run".

## Cause

A query may start with `-`, so the parser took the next argument.

## Fix

The commands that change documents refuse a query that starts with `--`.

## Test

`option_is_not_taken_for_a_missing_query`.
