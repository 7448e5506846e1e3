# A busy gateway could truncate a large file

Found by a model review.

**How it showed.** A parser that got an eighth of a CPU and sent events all the time reached its timeout after an eighth of its CPU time. The rest of the file was not indexed, with a warning.

**Cause.** `process.rs` read the parser's CPU time only after 50 ms without an event. Every shorter wait counted in full.

**Fix.** The short waits are added up, and charged like a long one.

**Test.** `waiting_for_a_cpu_between_events_does_not_count_toward_the_timeout` in `crates/sealdex-extract/tests/extract/interruptions.rs`.
