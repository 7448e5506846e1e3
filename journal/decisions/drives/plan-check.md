# One check between every plan and the cluster

## Problem

Model testers found 16 ways in which a guess of `add --sync` destroyed a document, opened a wall or revived a deletion. Only deletions
were checked, and each earlier fix had added a guess.

## Decision

Matching still guesses, but says which pairs have no proof. `safety.rs` then fails each file whose request would do harm if such a pair were wrong, and
each file that would replace a document which a failed file may continue. `invariants.rs` names the six invariants.

Proof is an equal birth time with equal bytes, bytes that no other file has, all messages of a mailbox, a marker, or a directory rename with one of those.

| Histories with equal observations | Outcome | Cost |
|---|---|---|
| An edited move, and an unrelated file with a removed one's name and birth time | The file fails if it would get a label that no rule gives it. Content is replaced only with `--delete` | A decision for each labeled file that is edited and moved on one day. Without `--delete`, a duplicate |
| A save with a backup, and an insertion | The new file keeps its path's labels if the former one is named like a backup. Otherwise both fail | A decision if the former file has a label that no rule gives |
| Edits, and a mount point whose files were all recreated | Plain files are replaced, and return with their labels. A new mailbox with none of the stored messages counts as a vanished file | A decision if such a mailbox is alone in its directory |
| A rename across volumes, and a directory from a template outside the drive | Equal files move. [No rule follows](rules-follow-markers.md), and an edited file is a pair without proof | A decision if the directory had a rule |
| A replacement with other bytes, and a deletion followed by a put | The tombstone stays | The file needs `add FILE` |

## Rejected options

I built the third, fourth and fifth, and rejected the others by reasoning.

| Option | Why not |
|---|---|
| A mailbox that is moved over one with common messages replaces that one | The labels of the moved one's messages are lost. Either choice loses some, so the file fails |
| Every pair without an equal birth time counts as a vanished file | On a volume without birth times, moving the last file out of a directory would need `--expected-count`. A pair with an equal modification time counts for neither side |
| No document of a lost directory is replaced | Without `--delete`, vanished documents accumulate, and the save of a directory's last file would fail every time. The loss must be new, or the entry marked with it |
| A failed file records all the labels of its plan | A refused swap recorded the other file's wall. Recording nothing for a moved file lost its wall at its next edit, so it records the labels of its own document |
| A failure record is evidence by its birth time anywhere | Two files of one clock tick took each other's labels when one was added alone. It counts so only within the listing |
| Another pass after an accepted `--expected-count` | The first pass has already reported the failure. The count is known before the plan, so it is compared there |

## The model

`sync/model_tests` runs the real matching, planning and checks on an in-memory drive and cluster: 12 files, 4 nights, 3 kinds of birth times, interrupted runs,
refused uploads, holds and partial listings. Its operator runs the printed commands. CI runs 1,000 ordinary and 1,000 eventful histories in about 2 s, and requires a
violation without each invariant. The listing, the probes and the gateway are imitations, rules are fixed, and runs do not overlap.

It found these in my first version, most only after thousands of histories:

- A command for another directory moved the documents of an unmounted one to their copies.
- Advice for one file replaced a document that another failed file continued, or dropped the `--moved-from` of the command that printed it.
- A mailbox with all messages of a smaller one took its labels, and a mailbox with two candidates replaced its path's document unchecked.

A file changes at most once a day in it. The exclusions are stated where they apply, in `changes.rs` and `mod.rs`.
