# JSON with a comment yielded false words such as `nsecond`

Found by a model review.

**How it showed.** `"first\nsecond"` was also indexed as it is written.

**Cause.** The file failed the check for JSON, so it was read as text that only resembles it.

**Fix.** The check ignores comments and trailing commas. A comment with a backslash is also indexed as it is written.

**Test.** `json_with_comments_has_no_false_words` in `crates/sealdex-extract/tests/extract/lookalikes.rs`.
