# A backup's own hold refused that backup's documents

Found by a model tester.

A standby has Sunday's draft. On Monday the document is edited and then put on hold. Monday's restore got 409, every time. After the hold's release it
succeeded, silently without the hold.

**Cause.** Holds are installed first, and then protected the stale version against the one that they were placed on.

**Fix.** A hold that a restore installs does not bind the restores that carry it for the versions that preceded it, until one of them has published its documents.
It binds every other request at once. The first form of this [exempted too much](failed-restore-disables-its-hold.md).
Exempting every hold that is in the backup was rejected: a document that was edited and labelled after the backup would be lost.
A restore now warns of each hold that it skips. It also no longer takes a hold with the same name and query for an earlier release's hold that covers two meanings.

**Test.** `hold_of_a_backup_binds_restores_only_after_its_documents_are_published`.
