# `from:` and `to:` with an address return other people's mail

Found by a model tester.

**How it showed.** `from:ann@example.com` also returns the mail of `mary.ann@example.com` and `ann@example.com.au`, and its
exclusion drops that mail.

**Cause.** The value is searched as a phrase.

**Fix.** Each address with a dotted domain is a term of its field, which a value with that address requires besides its phrase. A value with a
wildcard stays a phrase. So does the value in a stored hold, and for an outdated document, which lacks the term.

**Cost.** One term for each distinct address.

**Test.** `an_address_matches_only_its_mailbox` in `crates/sealdex-client/src/tests/spellings.rs`.
