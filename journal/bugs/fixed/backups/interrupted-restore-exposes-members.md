# An interrupted restore exposes members that a key's denied word covered

Found by a model tester.

**How it shows.** In release `d5e956bc`, an API key denies the word `falcon`, which hides every mailbox that has it in one message. A backup of that release is restored into an empty cluster.
The gateway is killed after the documents are published and before the key is installed, and the restore is run again 8 s after its restart. It succeeds without a warning about the mailboxes.
The key then finds and downloads their other messages, which should have [inherited the denial](../../../../docs/operations/upgrading.md#containers-of-earlier-releases).

With 101 keys and 5 mailboxes, all 5 were exposed in each of 3 runs, one of them with `--trust-labels`. An uninterrupted restore exposed none. With one key, none of 8 kills preceded its installation.

**Cause.** `routes/restore.rs` publishes the documents before it calls `install_access`. After the interruption, a gateway expands the containers in the background, while the directory lacks the key.
The second restore does not repair what the members have inherited.

**Fix.** Gateways expand no stored container in the background while a restore's job is open, or while the latest one has failed or expired. Until then a wall covers the container as one document.
Installing the keys' denied words before the documents was not tried: keys have no state in which they deny but do not authenticate.

**Test.** `expansion_waits_for_the_keys_of_an_interrupted_restore`. The tester's script exposed 5 of 5 members before the fix and none after it, in one run.

That wait and its test were [replaced](pending-changes-wait-for-other-jobs.md) by a record of the denied words.
