# Other readings used up the limit on text with phrases

Found by a model tester.

**How it showed.** A text of 34 MiB with `&amp;` in each row lost the phrases at its end, although the limit is 64 MiB.

**Cause.** `collector.rs` counted the text and its other readings in their order of arrival.

**Fix.** The displayed text has priority. At the limit, it displaces the last of the other readings, of which the distinct words
are kept.

**Cost.** Such a file still gets the warning about the limit, because some phrases of its other readings are not searchable.

**Test.** `other_readings_do_not_displace_the_text` in `crates/sealdex-text/tests/extract/lookalikes.rs`.
