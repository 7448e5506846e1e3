# An expiry with two fractions was accepted

Found by a model tester.

**How it showed.** `2999-01-01T00:00:00.5.5+02:00` got 200, and was stored as UTC.

**Cause.** Only the first fraction was cut off, and humantime ignores an offset after a fraction.

**Fix.** The library parses only up to the seconds. What follows must be one optional fraction, and then nothing, `Z` or `+00:00`.

**Test.** `an_expiry_with_an_offset_is_refused` in `crates/sealdex-gateway/tests/http/credentials.rs`.
