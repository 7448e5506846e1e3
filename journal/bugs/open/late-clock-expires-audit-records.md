# Audit records from a clock that was behind expire early

Found by a model tester.

**How it shows.** A retention is set, and a gateway's clock is behind by more than it. The records of that time go into a file with an old date. Once the clock is right, the gateway deletes
that file, and `audit read` reports nothing missing.

**Cause.** A file's age is its name (`audit/retention.rs`).

**Left to try.** Number the chains in the order of their start in the stored ends, and let a file expire only after all files of earlier chains. Appending to the latest file instead of an older one
would not do: after one jump ahead, every record would go there for years.

**Test.** `file_from_a_clock_that_was_years_behind_is_kept` in `crates/sealdex-gateway/src/audit/retention.rs`, marked `should_panic`.
