# An import was acknowledged for work that another had skipped

**Found by** a model tester, by reading. A keyed import in batches failed after its first batch, and a document of that batch was edited. An equal import began, and the keyed retry overtook it.
The equal import got 200 and left the edited version, although an import replaces every version that was acknowledged before it began.

**Cause.** An import adopts an equal one that began later, since that has replaced the same versions. A keyed retry skips the batches that have applied, but recorded the same phase.

**Fix.** A retry that skipped a batch from before its session records the phase `Resumed`. It fences like `Finished`, but nothing adopts it. The running import gets 503, because it may be a late attempt.

**Cost.** The list of recent imports has a new phase. Earlier lists are read unchanged.

**Test.** `import_does_not_adopt_a_retry_that_skipped_a_batch`.
