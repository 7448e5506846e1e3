# A spoken time was removed together with the timestamps

Found by a model tester.

**How it showed.** In a transcript whose lines end with timestamps, a phrase missed a spoken `10:30` at the start of a line (a regression). With leading timestamps, it missed a spoken `10:30:15` at the end of one.

**Cause.** One reading had all times, and the other lacked those at both ends.

**Fix.** Each end is kept or removed by itself. The first reading, which joins scanned pages, lacks only the times that most lines have.

**Cost.** A transcript with times at both ends has up to four readings instead of two. Only their new passages are stored.

**Test.** `a_spoken_time_is_kept_at_the_end_of_a_line_that_has_no_timestamps` in `crates/sealdex-extract/tests/extract/two_readings.rs`.
