# A file that vanishes and returns leaves a wall on a period

Found by a model tester.

**How it showed.** Under `--deny date:2019`, a file whose deleted document had `date:2019-03-04` was stored without that label. A
hold on a period protected no label either.

**Cause.** Labels are recorded as hashes, which the gateway could compare only with whole terms.

**Fix.** A date label is also recorded as its day. The periods of holds count like those of walls.

**Other options.** Hashing each day of a period takes millions of hashes for an open one.

**Test.** `file_needs_its_date_label_within_a_walled_or_held_period` in `crates/sealdex/tests/cli/sync_evidence.rs`.
