# A damaged last log record can pass for an interrupted write

Found by a model review.

**How it shows.** A bit flips in the last record of a server's log, and that record contains a sector of zeros. The server drops
the record without reporting damage. Only the rollback detection of its peers then protects the entry.

**Cause.** `is_interrupted_write` in `log/disk/frame.rs` takes any sector of zeros for an unwritten one.

**Fix.** Log format 7 XORs a payload that has 256 aligned zeros with a constant, and marks that in the header. Frames of earlier formats are
those without the mark.

**First attempt.** Masking every frame. The test of the purge then no longer found its ciphertext in the files, and so could no longer fail.

**Test.** `flipped_bit_in_a_last_record_with_a_sector_of_zeros_is_corruption` in `crates/sealdex-server/src/log/disk/crash_tests.rs`.
