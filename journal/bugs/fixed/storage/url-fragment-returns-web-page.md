# With a URL from the browser, `get` returns the web page

Found by a model tester.

## Symptom

With `#` or `?` in `SEALDEX_URL`, `get -o FILE` replaced the file with the page and exited with 0.

## Cause

The path was appended to the fragment or the query.

## Fix

The command and Python refuse such a URL.

## Test

`test_url_with_a_fragment_or_a_query_is_refused` and `id_with_a_slash_is_not_in_the_path_and_a_url_has_no_fragment`.
