# One set of fingerprints for every form of a message

**Problem.** Model testers took a walled or deleted message out in 13 ways, all with ordinary mail. The rules for copies had three
definitions of equal: the stored bytes, a member's key, and the hashes of the attachments that an expansion removes.

**Invariant.** Evidence is found under every fingerprint of a stored file, and looked up for every form and part of a new one.
`Fingerprints::compute` gives those of a new file, `StoredEntry::list_fingerprints` the entries of a stored one, and
`MemberEvidence::find_matches` is the only lookup.

| Match | The new document |
|---|---|
| The same bytes or duplicate key, whole or expanded | inherits the label, or is skipped for a deletion |
| A file in it, or it is an expanded attachment | gets `unverified LABEL`, because anyone can attach a file |
| The same message ID and minute | likewise. This covers edits, footers of lists, and conversions between MIME and Outlook |

## Where the evidence is

| Option | Outcome |
|---|---|
| The labels under each fingerprint | Rejected: each label change writes up to four rows. A file's deletion writes no row, so only its own entry shows it |
| A further index term on the file's entry | Rejected: the previous release drops it when it rewrites the row |
| **An entry from each key to the bytes** | Chosen. It is written once and without a read. Labels and deletions stay where they were |
| The further keys only in those entries | Rejected: an import has only the record. So the record has them, from cluster version 11 |

An upload's entry has its labels, but no deletion: a delete would have to read the record, which servers see.

## Wrong guesses

- A deleted file returned as an expanded EML file, because the new container's own entry counted as a stored copy. Only bytes that a key leads to count now.
- The lookup of other versions undid the exception for a circular that is also in a public mailbox. Both lookups now share it.

## Costs

A message has two or three further entries of about 100 bytes each (calculated), and a labeled upload one. Their encrypted hashes outlive a purge.
The first `add` after `finalize` waits for one scan of all records. Attached archives are decompressed once more, up to 16 MiB and 100 times the
message; files beyond that are not compared. A deleted logo keeps `--sync` from storing the messages that display it, each with a warning.
Messages that were deleted before `finalize` have no entry under their keys, so only their bytes and their own delivery stay out.
