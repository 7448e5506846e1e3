# Pending changes waited for every import, and imports for every pending change

Found by model testers.

| Trigger | Result |
|---|---|
| Another user uploads a mailbox | An import of one line took 21 to 36 s |
| A split has a permanent error | Every import got that error, with the name of a walled member. Deletions and exports by query got 503 for good |
| A gateway dies in a split or a deletion while any import runs | Nobody finished it. A restore from a store waited for that deletion, which waited for the restore |
| A restore failed or was interrupted | No earlier release's container was expanded any more |
| That restore was canceled | The containers were expanded without the words that its keys deny |

**Cause.** A pending change had no owner and no terminal state, so the expander inferred from the list of jobs whether it could run.

**Fix.** A change [names the job that stored it](../../../decisions/files/copied-containers.md), and a job finishes only its own. A split with a permanent error
ends like that of a damaged file. A restore records its keys' denied words before its documents, so no expansion waits for it.

**Tests.** `interrupted_split_waits_for_no_unrelated_import`, `split_that_cannot_finish_ends_with_a_warning`,
`members_inherit_the_denied_words_of_a_restore_that_fails_before_its_keys` and `change_of_an_unfinished_job_ends_without_disclosing_missing_members`.
