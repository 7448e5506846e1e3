# A change of a large container crashed the gateways, stuck halfway, or never committed

Found by a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| 4,000 labels on a mailbox of 2,000 messages took every gateway past twice its budget, again after each restart. So did a change by query | Batches were sized by the old records, and reserved nothing | They are sized by the new records. Those of containers reserve their memory. That alone left the crash: the 4 GB of records have few pairs, by which runs are sized. So a label change is also refused if it adds more than 256 MiB and 1 KiB for each document |
| A label change got 413 and stayed half applied, because one member had a million labels | Limits were tested only in the batches | The request tests very large members before its commit, and a batch ignores the limit |
| With a seal each second, the label change of 40,000 held members, and a deletion by query in 2,000 archives, got 503 after a minute | Each round read every held member, or each container in turn, and each seal outdated it | Members are read only if the hold depends on the labels. A round that still fails locks its container, or is divided |

**Tests.** `batches_are_sized_by_the_records_that_they_write`, `label_limit_of_a_member_refuses_a_change_but_stops_none` and `change_commits_although_a_seal_or_a_write_overtakes_each_unlocked_round`.
