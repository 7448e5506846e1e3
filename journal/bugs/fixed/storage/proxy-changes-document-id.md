# A proxy that normalizes paths selects another document

Found by a model tester.

## Symptom

Behind nginx with a URI in `proxy_pass`, the clients read, labelled and overwrote `lease.txt` when given `./lease.txt`.

## Cause

The ID was a path segment, and the proxy decoded and resolved it.

## Fix

The command, Python and the page put an ID with `/`, `\` or `;` into the query string, which the gateway already accepted.

## Test

`test_proxy_that_normalizes_paths_changes_no_id` and `id_with_a_slash_is_not_in_the_path_and_a_url_has_no_fragment`. The page's part has no test of its own.
