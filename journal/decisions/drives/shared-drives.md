# Shared drives

## Problem

Labels given to a directory applied to one command. After labelling each client's directory, `add --sync` of the parent
stored new, copied and renamed files without labels, so outside their walls and holds. It stored documents again that had been
deleted for retention. One empty subdirectory deleted 223 documents. An import line with only labels erased a file.

No option below was measured. Sizes are calculated, for 50,000,000 files.

## Where rules live

Rules are entries of the directory of keys and walls, which already has encryption, compare-and-swap, fencing and backups.
A rule's ID is a hash of its fields, so two writers never merge anything and a repeat is a no-op.

A rule is a way to label files that *others* add later. A key that requires `client:b` could put that label on the whole drive and
then read it. So callers with a grant or `require` store no rules. Rules have their own limit, or writers could leave no room for a wall.

## Telling a deleted document from a new file

| Option | Why not |
|---|---|
| A tombstone written by each delete | It needs the record, and a delete reads none, so that servers do not learn which one it is. It also touches every delete route |
| The time of the last sync, against the file's ctime | A directory that is moved in or mounted late has old ctimes, so its files would never be stored |
| A file of fingerprints in the user's home directory | My first choice, for its size. A nightly job usually has another user than the first `add`, and would not see it |
| Fingerprints as hidden documents | Every count, scan and export would have to skip them |
| Fingerprints in settings | 800 MB of replicated state on every server and gateway |
| **Fingerprints in objects that settings reference** | chosen |

The set has 256 buckets of about 3 MB, by the hash of a file's directory, so a small `add` rewrites one. That took one new
command, `PutLargeSetting`. A fingerprint covers source and content, so only someone who has the file can test or change it.
`--sync --delete` removes a fingerprint before the document: in the other order, an interruption would keep a returning file out.
A killed `add` records nothing until the next one, which records unchanged files too.

## The refusal

The gateway finds the labels that a directory's files share, without the caller's restriction: a writer behind the wall would see an
empty directory. Read literally, "every stored file of the nearest stored directory" refuses too much:

- With one walled client stored, every ancestor up to `/` qualifies. So an ancestor whose files are all in one subdirectory counts only
  if it is being added, and only for labels that no rule explains.
- A new matter beside one held matter would need that matter's label. So a rule's label of the same name stands in for it.
- A held document whose file vanished can never be deleted, and would block every new file of every client. The same exception
  applies, except for a file with its name or bytes.

I meant to delete all inheritance of labels between paths. The part that compares SHA-256 stays: it is no guess, and without it a swap
of two names moves a walled file outside its wall while nothing vanishes.

Not covered: a vanished file outside the given directories, or hidden from the caller. There is no index of content hashes.

## Import

Reading the record of each existing ID would make a repeated import of labels-only documents one read a line, and show servers which
records it replaces. Instead each import searches every run once for the marker of content, and reads only those candidates. The check
precedes the commit, so a file that is stored while the import runs can still be overwritten, as by any concurrent put.

## After a model audit

It found three more routes past a wall: a copy, a symbolic link into a directory with a rule, and a directory that was renamed after all
its documents had been deleted. A link now gets its target's rules, and the other two are refused. A single file that is moved or edited
after its document was deleted still loses the labels that no rule gives, because a deleted document leaves only its fingerprint.

## Deleted files, unread text and accents

`add` recorded only labels that were walled at the time, so a later wall missed a moved file. It now records all labels by path, bytes and
name, and the gateway says which hashes are protected. That is 3 + 3 fingerprints a label for each file, in scattered buckets.

My first version matched a name across all directories. It refused every unlabelled `notes.txt` once a walled client had one, and let a
writer test which file names exist behind a wall. A name now counts only with the directory that was added, and only if that file has
vanished. The price: a deleted document's file that is both edited and moved out of that directory is a new file.

A hold treats words as unknown for a document with a warning. Checking only that wider query let an import drop a held word of such a
document, which an existing test caught, so a replacement must keep both queries. An accented label gets one more term in its own field, which only a deny names.
Folding the labels themselves would have widened grants.

Four earlier fixes were disabled, to see their tests fail: the history check, the import's content check at publication and in a batch
(so a concurrent put is no longer overwritten), and the replaced admin key on a running gateway. Each test failed, as did those of
the three fixes above.

## Walled bytes at a stored path

A model audit ran 23 changes on four layouts. Only new IDs were compared with other files, so a walled file that was copied over a stored
path left its wall with exit status 0, as did one that a walled key saw moved there. Now every file with new bytes is compared. Its path and
name are not, or an admin's removal of a label would refuse each later edit. The cost is that all files are hashed before the first upload.
Two more cases lost a label that was given after the last `add`: `--sync --delete` now records the labels of what it deletes, and the bytes of
a deleted document count even if its file still exists.
A directory whose documents were all deleted required no label of a new file, so the recorded labels of its files are now intersected.
