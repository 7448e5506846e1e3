# A line with many form feeds took quadratic time

Found by a model tester. The fix of [a message after a form feed](form-feed-drops-message-fields.md) caused it.

**How it showed.** The time to add an `.eml` file of one line grew with the square of its form feeds.

**Cause.** `find_headers` limited the leading lines, but scanned the rest of the line after each form feed.

**Fix.** It also limits the leading pages, to 100.

**Test.** `the_search_for_headers_examines_a_bounded_number_of_pages` in `crates/sealdex-extract/src/mail_syntax.rs`.
