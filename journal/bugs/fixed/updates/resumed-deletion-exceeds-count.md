# A resumed deletion by query exceeded `expected_count`

Found by a model tester.

**How it showed.** After a crash, as many documents started to match as had been deleted. The retry deleted about 41,900 documents for a
count of 40,000.

**Cause.** A number of matches that equaled the count passed, whatever the job had done.

**Fix.** The job stores the count of its first attempt. Every step checks that all attempts together stay within that count, or within the
retry's.

**Test.** `retry_of_a_delete_by_query_skips_written_matches_and_never_exceeds_the_expected_count` in
`crates/sealdex-client/src/tests/jobs.rs`.
