# Imports copy containers, and own what they leave pending

## Problem

Uploads, imports and restores left the same record, so that one code path could finish them. Model testers then found 20 ways in which a restore
[changed members that it should have copied](../../bugs/fixed/backups/restore-treats-container-as-upload.md), or in which
[unrelated work waited](../../bugs/fixed/backups/pending-changes-wait-for-other-jobs.md).

## Decision

`copy_record` decides what each line stores, in bulk and in batches. It deletes no member. A pending change that it stores names its job. Whoever applies
that change first releases it, and records in the same commit whether the job had finished. If not, a split quarantines what it stores, and other
containers keep their bytes from restricted callers.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the owner? | In `compared_hash`, which an import never uses and earlier releases read as the hash of no version | The change's ID must stay random, because it fences delayed batches, and each step renews it. A new field would wait for `finalize` |
| How long does a change wait? | While its job runs. After an interruption, only if members are among its lines | Until no import is open: that is the original bug |
| How do members inherit the denied words of a restore? | A setting has them from before the first document until the keys are installed | Deciding when the container is copied misses files of the first release, which are known to be containers only after reindexing |
| Is a container with other bytes split to find deleted members? | No. Its bytes go if it has deletions and the count of members is not the line's | A split that stores nothing would be exact, but an earlier gateway would take it for one that deletes |
| A text over a container? | An import fails, and a restore leaves the members | Deleting them is what the bug did |
| What omits a member's line? | A write that deletes or moves its whole container. Such a write is logged as unconditional | The member's own derived delete: a part cannot know whether the container's line, in another part, is omitted too |

Once expansions ran beside a restore, a test of upgrades failed in 2 of 4 runs with 409. The check of holds compared a line with the whole file in a run,
although the tail had its expansion. A part now seals such updates before it reports a hold.

## Cost

- A standby keeps the messages that were removed on the primary, [with its new walls](container-history.md). While a container has members that its bytes lack, restricted callers cannot
  download it, until the file is added again.
- An import of a changed file no longer deletes the members that it lacks. An upload does.
- Each container whose bytes differ takes one more write, instead of a split. Each imported file that is split takes one more too.
- A part with members plans twice, and waits for the requests that are changing their containers.
- Servers see the size of the setting `restored-denials`, as they later see that of the keys.
