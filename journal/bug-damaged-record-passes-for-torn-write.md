# A damaged last log record can pass for an interrupted write

Found by a model review. **This is still open.**

**How it shows.** A bit flips in the last record of a server's log, and that record contains a sector of zeros. The server drops
the record without reporting damage. Only the rollback detection of its peers then protects the entry.

**Cause.** `is_interrupted_write` in `log/disk/frame.rs` takes any sector of zeros for an unwritten one.

**Fix to try.** Scramble the payload, or add a checksum for each sector, so that a written sector is never all zeros. That
changes the log's format.

**Test.** `flipped_bit_in_a_last_record_with_a_sector_of_zeros_is_corruption` in
`crates/sealdex-server/src/log/disk/crash_tests.rs`, marked `should_panic`.
