# Audit records from a clock that was behind expire early

Found by a model tester.

**How it showed.** A retention is set, and a gateway's clock is behind by more than it. The records of that time go into a file with an old date. Once the clock was right, the gateway deleted
that file, and `audit read` reported nothing missing.

**Cause.** A file expired once enough files had later *names*, and the names come from the clock.

**Fix.** The gateway stores the order in which its files last grew, beside the ends of its chains (`audit/stored_state.rs`). A file expires only after *n* + 1 others were written later, and until then
the retention does not excuse its absence. Files that grew between two checks, 10 s apart, are ordered by name.

**Rejected.** Numbering the chains misses the files of idle days and of earlier releases, which have none. Modification times come from the same clock.
Appending to the latest file would send every record there for years after one jump ahead.

**Tests.** `file_from_a_clock_that_was_years_behind_is_kept_for_the_retention` and `records_of_a_crashed_process_are_checked_after_the_restart` in `sealdex-gateway`.
