# Searches were partial, and a hold did not bind, during reindexing

Found by a model tester.

## How it showed

After an upgrade, `"pay $500"` and `$5*` returned a growing part of their matches with status 200, and a new hold on `$5*` let
matching documents be deleted.

## Cause

The gateway predicted which queries each change of the analyzer could affect. The predictions omitted amounts, joined words and
prefixes, and none was possible for text that only a new parser reads.

## Fix

Only the `name:value` labels of an outdated document count as known. A search waits if such a document could match it whatever its
content is, and a hold covers it. The predictions are deleted.

## Cost

After an upgrade, a search for words gets 503 until the documents that its labels allow are reindexed, unless it sets
`allow_outdated`. Meanwhile a hold on words covers all of those documents.

## Test

`a_new_analyzer_delays_the_queries_that_labels_do_not_decide`. It replaces a test which required that other words do not wait.
