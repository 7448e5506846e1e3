# Searches can wait while a large cluster is rewritten

**How it shows.** During an upgrade or a key rotation of 50 million documents, searches [stalled for 10 to 20 s](../../measurements/labels-upgrade-on-separate-machines.md) several times. No answer was wrong. The last of three fixes has not run at that size.

**Cause.** A gateway searches the previous runs while it loads their successors. It switches early, and all searches wait for the rest of the load, if that takes over 30 s or if any read fails.
A get or an excerpt of a replaced run does fail, because it reads the objects of the current state. A model review also found that owners free a replaced index after 15 s.

**Left to try.** Let the failed read use the new catalog alone. Or have all gateways load an index before its publication, as owners do, and its table too.

**Test.** `get_during_a_slow_load_does_not_make_searches_wait` in `crates/sealdex-client/src/tests/transitions.rs`, marked `should_panic`.
