# A walled admin's backup job counts hidden documents

A model tester found this.

**Symptom.** An admin who sees 3 of 17 documents starts a backup in a store, and the job reports 17.

**Cause.** `describe_job` gave every count to the job's owner, but a backup is the one job that covers documents outside its owner's access.

**Fix.** A restricted caller gets no count, parts or result of a backup job. The backup itself stays allowed.

**Test.** `backup_job_shows_a_walled_admin_no_count`.
