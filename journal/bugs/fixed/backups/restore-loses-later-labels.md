# A restore loses a label that was added after the backup

Found by a model review. It has two cases.

**A label that only an API key denies** was not kept, so the key read the restored document. A restore now keeps it like a wall's.
Test: `restore_keeps_a_label_that_only_an_api_key_denies`.

**A document that was labelled and then deleted** returns with the backup's labels, outside the wall. It is fixed by a quarantine.

## The quarantine

A restored document that replaces no version gets the label `restored:unreviewed`, if the cluster has had the backup's documents and denies anything. Every
caller with a denial is also denied that label, and an admin removes it like any walled label. The purge is untouched, and every backup restores.

The earlier analysis below rejected this, because walled callers' searches miss the documents. That was the wrong guess: a wall makes searches miss documents too, the
restore warns of it, and a disclosure cannot be undone.

| Question | Choice | Rejected |
|---|---|---|
| Has the cluster had these documents? | The backup names its cluster, and a complete restore records that name among the tombstones | "The cluster has a wall": the rerun of a failed recovery would quarantine the rest of the collection. It remains the rule for formats 1 to 4. The name alone: it misses a second restore after a recovery |
| Who is denied the label? | Every caller with a denial, always. A resident index decides an absent label field without a request | A wall that the restore installs: for everyone, it restricts the admins too; for today's walled people, it misses later ones |
| Which documents? | Those without a live version when their part is built, or with only the record of a deleted member | A lookup by the gateway before the import, which a delete can follow |

A document whose ID was used again after its deletion counts as replaced, not as deleted, and keeps only the walled labels of that later version.

Tests: `deleted_document_returns_quarantined_until_an_admin_releases_it`, `only_a_cluster_that_has_had_the_documents_quarantines_them`,
`restore_quarantines_a_deleted_member_and_the_members_of_a_deleted_container` and `backup_without_an_origin_quarantines_a_document_that_was_deleted_since`.

# The earlier analysis

## Why every fix breaks another guarantee

Take a wall on `a:b`, a backup that has the document `brief` without that label, and two histories that follow it:

1. `brief` gains `a:b`, is deleted, and `compact` returns.
2. `brief` gains `a:c`, which no wall denies, is deleted, and `compact` returns.

A restore must hide `brief` from the walled people after the first. After the second it must show it to them, or their searches miss a document.
Its inputs are the backup, which is the same file in both, and the cluster. The label was only ever in a version that was deleted, and the purge guarantees that
such a version has left the servers' files. A gateway may lose its disk at any time, so it cannot keep the label either. So the restore cannot tell the histories apart, and
one of three things must happen: it discloses the document in the first, it hides or refuses it in the second, or the cluster keeps the matter of a deleted document past its purge.

Even the third is no whole fix. If the wall is created after the deletion, the cluster needs every label of every document that it ever deleted.
And a restore into a new cluster, after the loss of the old one, has nothing but the backup.

These options were compared by reasoning, and none was built:

| Option | Flaw |
|---|---|
| Write a tombstone of the ID and each protected label before a deletion | It outlives the purge, so the master key confirms that a guessed document was in a walled matter. Servers learn which deletions concern walled documents, and the settings grow with each |
| Log the protected labels in the deletion itself, and keep that record through seals and merges | It outlives the purge too, and every deletion must read its record, which shows servers the deleted document |
| Copy the labels of a deleted version that no merge has dropped yet | The result depends on the time of a merge. A version that is labelled and deleted between two seals is in no run, as in the test. And the version in a run may have a label that an admin removed before the deletion |
| Hide the restored documents from all walled callers | Their searches would miss documents without any error |

## Why refusing is wrong too

The restore must answer both histories alike, so a refusal of the first also refuses the second. That is the ordinary undoing of a deletion, in any firm that has a wall, and "every backup restores" promises it.

I built that refusal, with an option to override it, for clusters that have a denied keyword and have had any update. It stopped the disclosure, and I removed it again: the restores of the fault workload needed the option, as would
every program that undoes a deletion under an earlier release. With the option, the document returns outside the wall as before.

## Why a refusal on recorded evidence is no fix

It was not built. Let the cluster keep any record, at any cost, even one that servers cannot notice, such as a field of fixed size in every seal. The record can depend only on what has
happened before the purge. There are three cases:

| Case | What the record can do |
|---|---|
| The restore goes into a new cluster | Nothing, because it was lost with the old one. A restore that stops history 1 stops every recovery of a firm with a wall |
| The wall is created after the purge | Until then, histories 1 and 2 differ only in a label that nothing protects, and the wall may name either. To tell them apart, the record must answer for any label whether the purged version had it, so it keeps that version's labels |
| The wall precedes the deletion, in the same cluster | It can tell history 1 from 2, as follows |

For the third case, let the backup have `brief` and `memo`. One gains `a:b` and the other `a:c`, and both are deleted and purged. The two choices give two histories, and each needs the other document hidden.

- If the record differs between them, it tells whoever has the master key and the backup which purged document was in the walled matter. That is the tombstone above.
- If it does not, as with a count or the time of the last such deletion, the restore cannot name the document. It can only refuse both documents, and for the same reason every other deleted one in that backup.
  Nothing that an admin can look up or change in the cluster resolves that, so the backup never restores again. An option to override it discloses the document as before.

So even a record without a false positive only turns this disclosure into a backup that does not restore, in one case of three. **No fix keeps the purge and "every backup restores", and in a new cluster none exists at all.**
