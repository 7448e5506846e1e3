# Soft hyphens between words, and the letter U+02BB, hide matches

Found by a model tester.

**How it showed.** `pocket` misses "out-of-pocket" whose hyphens are U+00AD, as in two sample contracts. `Hawai'i` misses that
name with U+02BB.

**Cause.** By reading, a soft hyphen is always removed, and U+02BB counts as a letter.

**Fix.** Five modifier letters fold to an apostrophe. A text in which some soft hyphen stands where no syllable ends, as in `30-day`,
`Sarbanes-Oxley` or `out-of-pocket`, has both readings of all its soft hyphens.

**Rejected.** Both readings in every text made `lease` find each "release" with an optional hyphen, which an existing test forbids. Without a
dictionary, nothing tells a lone `third-party` with a soft hyphen from such a word.

**Test.** `soft_hyphens_and_modifier_letters_hide_no_word` in `crates/sealdex-client/src/tests/spellings.rs`.
