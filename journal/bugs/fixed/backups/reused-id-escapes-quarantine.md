# A restore does not quarantine a deleted document whose ID was used again

Found by a model tester.

**How it showed.** A document gained a walled label after a backup, and was deleted. Another document was then stored under its ID, as a scanner does with `scan001.pdf`.
A restore replaced that one with the first, which had neither the label nor the quarantine.

**Cause.** The restore quarantined only documents that replace no version. After the purge, nothing tells a deletion and a put from an edit.

**Fix.** A restore also quarantines each document whose content differs from its stored version. A split container is exempt, because its members decide who gets its bytes.

**Cost.** A document whose edit a restore undoes is hidden from callers behind a wall until an admin releases it, or with `--trust-labels` not at all. Each published part reads the records of the runs of its shard, which was not timed.
The first version read only the replaced records. That would have shown servers which records of a run are deleted. The second read them from one catalog, and failed when merges
removed a run meanwhile, so a failed read now continues with the new runs.

A document without content is quarantined if it has a label that its stored version lacks, because labels are all that it discloses
(`restore_quarantines_a_document_without_content_whose_id_was_used_again`).

**Test.** `test_restore_quarantines_a_deleted_document_whose_id_was_used_again` in `tests/known_bugs/test_backups.py`.
