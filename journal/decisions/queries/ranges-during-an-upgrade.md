# A range keeps the previous release's meaning during an upgrade

**Problem.** Runs of the fourth release lack the terms by which a range finds decimals and timestamps. Until they are rewritten, `rate:10..20` omits their `rate:12.5`, as that release did.

| Option | Result |
|---|---|
| Every range and date waits, and then gets 503 | Built in `6f49bb34`, and reverted. No `date:` search of the released manual worked until the last segment was rewritten, which takes hours on an archive. The fixture's released answers needed a flag |
| Wait only if a run has such a label | Only a read of all records could tell |
| **A plain search finds at least what the previous release found** | Walls, holds, changes and exports wait, because they must not depend on the progress of a merge. `docs/operations/upgrading.md` states it |

The attempt found one bug, whose fix stays: the terms of a document's role began with the tag of range terms.
