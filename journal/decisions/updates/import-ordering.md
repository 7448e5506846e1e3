# Imports and conditional updates

## Problem

The model audit lost acknowledged imports with no fault: 103 of 1,863 documents after an upgrade. The tail overrides every run, so an unsealed
update is ordered after an import that is published later. That is legal for a blind put. A label change or a reindexing copies the old
version, so it undid the import. The released limit on keyword rules during imports was the same fault.

## Options

| Option | Why not |
|---|---|
| Pause reindexing during imports | leaves label changes, conditions, holds and rules |
| Reject the publication if a conditional update came after its check | with a hold, every update is conditional, so an import would starve |
| Let readers drop the overtaken updates from the tail | seals that are in progress would have to drop them too |
| **Exclude conditional updates for the last step, and seal the conflicting ones** | chosen |

The exclusion is the task of the import's own session, so it cannot expire while the publication is still valid. A gateway that pauses in that
step delays conditional updates until its session expires. Only the chosen option was built.

## Starvation

The exclusions of concurrent imports overlap. With 2 loops of imports, label changes took 4 to 36 ms; with 8 or 24, the first one failed with 503
after its 5 s of retries. An excluded update now opens a session, and an import waits for the sessions that exist when it is ready to publish.
Later ones do not count, so imports cannot starve either. No cycle exists: a waiting import waits for updates, they wait for publishing imports,
and those wait only for a seal, which reserves no memory.

A first version of the test passed without the fix, because its label changes ended before any import was published.
