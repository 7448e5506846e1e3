# A compaction stalled searches and updates for seconds

Found by a model, in the comparison of systems.

**Symptom.** With a million documents on five servers with one disk, the p99 beside a compaction was 0.1 to 5.4 s.

**Cause.** Dozens of chunks of 4 MiB were in the disk's queue at once, ahead of the fsyncs of the logs. Deletions were not the cause.

**Fix.** A server writes one background chunk at a time, in steps of 1 MiB, and [paces](../../../decisions/resources/background-pacing.md) those by its latency. The p99 is then 14 to 17 ms.

**Tests.** Those of `background_io.rs` and `write_window.rs` in `sealdex-server`, and of `pacing` in `sealdex-transport`.
