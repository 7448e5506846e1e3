# Other readings used up the limit on text with phrases

Found by a model tester.

**How it showed.** A text of 34 MiB with `&amp;` in each row lost the phrases at its end, although the limit is 64 MiB.

**Cause.** `collector.rs` counted the text and its other readings in their order of arrival.

**Fix.** The other readings have a limit of 64 MiB of their own.

**What failed.** A first fix only gave the displayed text priority within one limit. The file then had its phrases, but still lost some of the
other reading, and got a warning that the third release did not give.

**Cost.** The text of one file can take twice the memory. An upload reserves it once the length is known.

**Test.** `other_readings_do_not_displace_the_text` in `crates/sealdex-extract/tests/extract/lookalikes.rs`.
