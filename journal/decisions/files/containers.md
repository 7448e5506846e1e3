# One document for each member of a container

## Problem

A mailbox was one document. `rebate NOT privileged` missed a responsive message, and an export of 2 hits in a real mailbox produced
1,950 messages. Members have to be documents, with up to a million in one container, so neither one record nor one batch can list them all.

## Decision: one commit, then roll forward

A request writes only the container's record, with a `PendingChange`: labels to add and remove, a file to split, or members to delete. That
commit has the request's idempotency key, condition and access check. Batches then apply the change to the members. Each also writes the
container's record, so the existing guard refuses it once the change was replaced, and a split records its progress in it.

| Option | Why not |
|---|---|
| One atomic batch for a small container, and steps for a large one | Two mechanisms, of which tests would mostly run the one that cannot fail |
| Write the members first and the container last | A crash leaves members that nothing names, and two uploads of one ID mix |
| Members that point to a generation, which one commit makes visible | Every search would join members with their containers |
| A durable job for each container | The replicated state would grow with the collection, and a backup would lose the progress |

Uploads, imports, restores and the upgrade all leave the same record, so one code path finishes them. The cost is that members
appear batch by batch before the request is acknowledged. Deletions and exports by query refuse meanwhile.

## Finding the members

Each member has the term `P:hash(container ID)`, and each related record one value of the field `R`. Resident indexes keep an array for a field, and
know when a run lacks one, so a built-in wall on `R:container` costs nothing in a run without containers and sends nothing to servers.
It began as `AND NOT R:container` in the query. That changed the plan of a search for one label, which a test of traces showed.

The first plan gave a container no searchable terms, so that searches needed no change. But walls, holds and the import's hold check all
find candidates through those terms, and each would have needed a case.

## Updates that read nothing

A put or delete with an idempotency key did not look at the version that it replaced, so it could have removed a container and left its members.

| Option | Result |
|---|---|
| Guard every update | Simplest, but every update of a cluster without containers would conflict on hot documents and wait for imports |
| Check after the commit | A crash between the commit and the check leaves members behind |
| A setting that says "has containers" | A command can require only one setting's version, and servers would learn the fact from its name |
| **Write the table of holds once** | Chosen. Every update already names that version, so servers reject one that has not seen it. Version 0 means that no hold and no container has existed |

A cluster with a hold or a wall took the guarded path before.

## Deleted members

A replacement must not revive a deleted member.

| Option | Result |
|---|---|
| Compare with the old file | Its bytes are deleted with the member |
| A list of deleted keys in the container | Rewritten by each batch: 500,000 deletions in batches of 2,000 write about 1 GB (calculated) |
| **A record under the member's ID** | Chosen. Guards, backups and merges treat it like any other. It keeps the ID, which may be a file name |

`sealdex export` omits these records, because a program that reads it would take them for documents.

## Holds

The first rule refused every replacement while any member was held. That would have kept the new mail of a custodian under a hold out of the
cluster, so an upload now splits the file once more, without extraction, and is refused only if a held member changes.
A container that a hold covers itself, by its labels, at first kept its bytes like any held document. A model tester showed that this is the usual
hold of a custodian, whose new mail then never arrived. It may now be replaced by a file that starts with its stored bytes, which loses none of them.

A member's label change at first did not conflict with a change of its container. [That has changed](pending-changes.md).

## Moves

A member's ID starts with its container's, so a move renames every member. Keeping the IDs would have made the move atomic, but a new file at the old path
would then share them. The command of the move writes both IDs, with `moved_to` and `moved_from`, and each batch moves its members atomically.
A chain of moves is applied from its end. A swap of two containers has no end, and is refused.

## Members in other files

Deletions and own labels were at first only under the container's ID. A model tester revived a deleted message, and took a walled one out of its wall, in 8 ordinary ways: a copy,
a rotation, a night's absence, a move with an edit, filing into another mailbox, and three more.

| Option | Result |
|---|---|
| Fail a changed file whose container has deletions or own labels | Misses a message that is filed into another mailbox, and needs a decision on ordinary nights |
| An index term for each member's identity | A search on the servers for each new member, and gone with the container |
| A file entry only for each member that a request deletes or relabels | Built first. The usual wall is a label of the whole mailbox, which a message then lost when it was filed elsewhere |
| **A file entry for each member that has a label or is deleted** | Chosen. It commits with the member. Backups and the rules for copies of files already handle entries, so unzipping is covered too |

The entry's path is the message's key or the SHA-256, and it names no document. So one label removal by an admin ends the inheritance for all equal members.
A message that was deleted in one mailbox is skipped in every mailbox that gets it later, with a warning; where it is already stored, it stays.
That at first also kept it out of the mailbox of another custodian who was on hold, so a held label that the deleted message lacked now stores it.

## Inherited walls

A wall on a word covered all messages of a mailbox. Copying the word to the members as a variant term would have covered only single words, not
phrases or dates. Instead a member stores a hash of each denied keyword that covered the whole file, and each such keyword also denies that
term. Holds use the term that already kept them through reindexing. What the labels alone cover is not inherited, so removing a label still works.

## Speed

Measured with a development build, 3 servers and messages of 200 words, on 32 cores with a load average of about 40: 2,000 messages take 7.6 s to add, 0.5 s to
replace with one more, 0.2 s to relabel and 0.1 s to delete. Each new member starts a parser process, which is most of that time.

With a load average of about 190, 400 messages took 9.6, 8.4 and 7.4 s with 4 extractions at once, and 6.6, 6.4 and 6.1 s with 8, in alternating runs. The
second build also had later fixes. A split whose gateway was killed after 1,000 of 3,500 messages was complete 13.4 s later.

## What a model tester found

| Find | Fix |
|---|---|
| No search, wall or hold saw the name of a container, or a directory in it | A member's file name is its whole path |
| A truncated ZIP file counted as another kind of document, and deleted every member | A file with a warning cannot replace a container |
| Only an upload compared the held members with the new file | The comparison is recorded in the put, and any other put with new bytes is refused while a member is held |
| Two encrypted members compared equal, because both have no bytes | An unread member survives only an append |
| An import skipped the containers that were unfinished at its start, which after a crash are its own | It skips only untouched containers of an earlier release |
| Adding a label that the container already had reached no member | A label change records what was requested, not the difference |
| Widening a wall from `falcon` to `falcon OR kestrel` released its members | A word is inherited by itself, not as part of a keyword |
| A member stored the length of its container's ID, which a prefix in an import broke | It stores the length of its own suffix |
| A second copy of a message in its mailbox revived it, or lacked its label | A new copy takes the labels or the deletion of the first. Storing it once would lose headers that are indexed but not in the key, such as a blind recipient |
| A search with `source` found no member | The gateway adds the members of each container in that directory. A source in each member would make `add` take them for files |
| A backup of an earlier release brought a removed member back without its walled label | The members of such a container inherit the labels that equal members were given by themselves. All rules for copies, the first attempt, would have let an upgrade spread a mailbox's wall to the circulars in others |
| A deletion by query met a held sibling only in a later batch | Each container is checked before the first batch |
| A deletion by query of a whole archive was refused if its unreadable members were in different batches | The first batch with a member also takes those |
| In concatenated mailboxes, a byte order mark joined two messages, and a part with carriage returns was dropped as an envelope line | Both separate messages |

## A mistake that the HTTP tests hid

Members were first encoded like the documents of a backup, to skip the validation of copied labels. That marked each as outdated, so the gateway's
reindexer extracted it a second time, and every search still passed. The tests of the client library, which has no reindexer, failed.
