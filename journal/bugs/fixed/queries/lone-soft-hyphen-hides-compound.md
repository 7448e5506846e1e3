# A compound with a soft hyphen was not found

Found by a model tester.

**How it showed.** `third-party` missed that word with U+00AD, if the text had [no other sign](unusual-hyphens-and-apostrophes.md) that its soft hyphens are visible.

**Cause.** The soft hyphen was removed before compounds were listed.

**Fix.** Each word with soft hyphens is also indexed as the compound with visible ones, for queries, keywords and walls. That needs no dictionary.

**What has no fix.** Such a word stays one token, so `party` and `"third party"` do not match. Unicode defines the character as invisible, and a reader sees "thirdparty".
"re", U+00AD, "lease" is the same bytes whether a word processor hyphenated "release" or a converter rewrote "re-lease", and `lease` must find only the second. A dictionary has both words.

Inside a phrase or proximity, `third-party` [matches since a later fix](phrase-misses-soft-hyphenated-compound.md).

**Cost.** One more term for each distinct word with a soft hyphen. `re-lease` finds a "release" that has one there.

**Test.** `a_lone_soft_hyphen_may_join_a_compound` in `crates/sealdex-client/src/tests/spellings.rs`.
