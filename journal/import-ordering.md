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
