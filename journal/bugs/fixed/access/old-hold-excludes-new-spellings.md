# An exclusion in an earlier release's hold excluded more after the upgrade

Found by a model tester.

**How it showed.** The second release's hold `client:acme NOT "S. E. C."` covered a memo that says "SEC". After the upgrade that memo could be deleted.

**Cause.** The stored meaning of a query was built with today's spellings of its phrases, and today `"S. E. C."` also matches `SEC`.

**Fix.** `Pattern::from_text_in_syntax` builds only the spellings that the hold's release matched: no joined initials with spaces for the
second, and the former folding and tokens for both. The hold covers that meaning and the current one.

**Test.** `a_stored_hold_covers_what_its_release_matched` in `crates/sealdex-client/src/tests/spellings.rs`.
