# A restore loses a label that was added after the backup

Found by a model review. Partly open.

**A label that only an API key denies** was not kept, so the key read the restored document. A restore now keeps it like a wall's.
Test: `restore_keeps_a_label_that_only_an_api_key_denies`.

**A document that was labelled and then deleted** returns with the backup's labels, outside the wall. This is open, and
`deleted_document_returns_with_a_walled_label_that_followed_the_backup` is expected to fail. A deletion leaves no record of the labels. These options were compared by reasoning, and none was built:

| Option | Flaw |
|---|---|
| Write a tombstone of the ID and each protected label before a deletion | it is not atomic with the deletion, so a refused one leaves a stale label; servers learn which deletions concern walled documents; the settings grow with each |
| Refuse to bring back documents while a wall exists, or hide them from all walled callers | undoing a deletion, and every restore into a standby, would fail or hide documents in each firm that has a wall |
| Log the protected labels in the deletion itself, and keep that record through seals and merges | the best one, but it changes the log, the runs and the purge, and every deletion must read its record |
