# A restore lost a label that was added after the backup

Found by a model review.

**A label that only an API key denies** was not kept, so the key read the restored document. A restore now keeps it like a wall's.

**A document that was labelled and then deleted** returned with the backup's labels, outside the wall.

**Cause.** Take a wall on `a:b`, a backup that has `brief` without that label, and two histories: `brief` gains `a:b` or `a:c`, is deleted, and `compact` returns. The purge has removed the only version with the label,
so the restore has the same inputs after both, and must hide `brief` only after the first.

**Fix.** The restore cannot tell whether it discloses a document, so it refuses. It gets 400 before it stores a document that the cluster lacks, if the cluster has a wall or a key with `--deny`, and has had
any update besides imports and restores. `--allow-missing-labels` records the admin's decision. A new cluster, a standby and a restore over existing documents need no option.

An earlier analysis rejected refusing, because the admin would know no more than the restore. That was wrong: the audit log has every change of labels, and the firm knows its matters.

| Other option | Flaw |
|---|---|
| Keep the ID and the protected labels of each deleted document | They outlive the purge and grow with each deletion. Every deletion must read its record, and a wall that follows the deletion needs all labels |
| Copy the labels of a deleted version that no merge has dropped yet | The result depends on the time of a merge |
| Hide the restored documents from all walled callers | Their searches would miss documents without any error |

**Cost.** In a firm with walls, undoing a deletion and adding another cluster's backup need the option. A refused restore has installed the backup's walls and holds, and may have replaced some documents.
The restores of the fault workload pass the option.

**Tests.** `restore_keeps_a_label_that_only_an_api_key_denies` and `deleted_document_that_may_lack_a_denied_label_returns_only_if_the_admin_allows_it`.
