# Containers and members record their history

## Problem

An import or a restore stores a container and its members in any order, and inferred from the present records what had happened to them. Model testers found
labels that separated, a standby that kept a message without its wall or refused a grown mailbox, and a user's `folder:` label that vanished.

## Decision

The request that makes a change records it, in the record's `History`. It needs cluster version 11. Seals record the kind of each write likewise.

| Question | Recorded | Rejected |
|---|---|---|
| Which labels does an import keep? | The log index of each label that a container gets while a job is open | Giving members all later labels of a container whose line is omitted: members in an earlier part have already lost those that preceded the import. Refusing label changes: a wall would wait for hours |
| Which members does a backup lack? | The restore's ID, in each member that it stores below a stored container | Comparing counts: a member that an admin has exempted from the wall would get it too |
| May a restore replace held bytes? | 8 bytes of the hash of each earlier version that an upload has compared with the held members | Hashing the start of the restored bytes: it misses a rewritten ZIP or PST file, and shows servers a further get. Ignoring held members: an older backup would take their original |
| Did the file give a `folder:` label? | Those that requests gave | Those that the file gave: every message would grow |

A bulk import passes no seal, so no kind can show that an earlier request has stored a line. A conditional write before a request therefore still counts only while its
document is absent. That revives nothing, because the document exists otherwise.

## Cost

- A container's label change during an import is ordered after it, although it did not see the imported version. A label that grants access thus reaches that version.
- A restore over stored containers rewrites the details of each member line, and reads each container once more in each part. Neither was timed.
- A kept member gets only the labels that are protected when its container gains them. A wall that is set later [misses it](../../bugs/open/later-wall-misses-kept-member.md).
- A held container has up to 9 KB of predecessors, which confirm a guess of an earlier version to the holder of the master key.
