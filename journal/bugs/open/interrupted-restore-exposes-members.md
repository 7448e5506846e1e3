# An interrupted restore exposes members that a key's denied word covered

Found by a model tester. **This is still open.**

**How it shows.** In release `d5e956bc`, an API key denies the word `falcon`, which hides every mailbox that has it in one message. A backup of that release is restored into an empty cluster.
The gateway is killed after the documents are published and before the key is installed, and the restore is run again 8 s after its restart. It succeeds without a warning about the mailboxes.
The key then finds and downloads their other messages, which should have [inherited the denial](../../../docs/containers.md#containers-of-earlier-releases).

With 101 keys and 5 mailboxes, all 5 were exposed in each of 3 runs, one of them with `--trust-labels`. An uninterrupted restore exposed none. With one key, none of 8 kills preceded its installation.

**Cause.** `routes/restore.rs` publishes the documents before it calls `install_access`. After the interruption, a gateway expands the containers in the background, while the directory lacks the key.
The second restore does not repair what the members have inherited.

**How to avoid it.** Restore into a new, empty cluster. Deleting the containers before the second restore also hid the members, but not with `--trust-labels`, so do not rely on that.

**A possible fix.** Install the keys' denied keywords with the other protections, before the documents.

**Test.** None in the project.
