# The retry of an import yielded to its own unfinished attempt

**Found by** `no_route_applies_after_its_retry`, which failed now and then on a loaded machine: the keyed retry of an import in batches got 503 while its first attempt was paused.

**Cause.** A request that waits 50 ms before it opens its session cannot tell whether the imports that its gateway had not yet seen came before or after it. It took each one with its first document
for a later retry and yielded, although that one was unfinished. Load supplied the 50 ms.

**Fix.** A late attempt only has to yield to a retry whose caller may get a success. An import whose session started earlier and is still open has sent no reply, and it yields to the later session once that
registers, so it is ignored. An entry counts as finished only once its session is closed. For that, the final command of an import without a key is now also conditional on the list of recent imports.

**What was rejected.** Recording the key in the list changes its format, and leaves the same failure without a key. Ignoring only entries that are not marked as finished leaves it for a pause before the final command.

**Cost.** The final command of an import without a key is sent again if another import writes the list first. A briefly delayed attempt that resumes during its retry can now make that retry fail, which then needs another run.
An import still yields to any other that may have begun during a stall of 1 s.

**Tests.** `delayed_retry_does_not_yield_to_an_attempt_between_its_batches` and `delayed_retry_does_not_yield_to_an_attempt_before_its_final_command` simulate the pause.
