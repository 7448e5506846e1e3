# Where the cluster records the files of a drive

## Problem

`add --sync` inferred what had happened to a file from fingerprints in 256 settings. They were written in other commands
than the documents, so an interruption left doubt, and a label that was given after the last `add` was unknown once its
document was deleted. Each write replaced a whole setting, which was limited to 64 MiB: about 30 million files, by extrapolation.

The replacement needs one entry for each file that commits with its document, survives a delete and a purge without a name or
a content, is invisible to searches, and can be found by path, directory, bytes, name and birth time among 50 million.

## Options

No option but the last was built, so the figures in this table are calculated.

| Option | For | Against |
|---|---|---|
| More settings | No new format | Another command than the put. The state or each write grows with the drive |
| Entries as hidden documents | Every task works unchanged | Each search, count, export, hold and delete by query must exclude them, and one omission discloses or deletes them. Lookups by bytes would be searches that servers see |
| Columns in the tables of runs, and a tombstone at each delete | No second kind of run | Every delete, also one by query, would have to read its record. Tied to the layout of runs |
| Hashed keys, with one row for each secondary key | Every lookup visits one shard | Five rows for each file, and no ordered listing of a subtree for the client to join with its walk |
| **Rows with ordered keys and terms, in runs of their own** | One row for each file. Searches never get these runs | A lookup by term visits every row run |

## Design

A *row* is an operation of an ordinary update. To the code for documents it is the delete of a hash that no document has, so guards,
refusals, retries and the order of the log cover it without a change. A seal publishes the rows as one more run, which `CatalogView`
keeps apart. The merge policy, the publication, the table store and the key rotation are shared. Row runs have no deletion sets:
the highest log index of a key counts, and a merge drops a removal once no other run covers its shard.

An entry's key is its path's digests, its bytes' digest and its ID's digest, all of which a record determines. So a label change
finds the entry from the record that it has read anyway, and a delete touches nothing: an entry without its document is the tombstone.
A put that reads no record writes its entry blindly, in the state that makes the client hash the file again.

Imports and restores bypass the log. The first request for entries after one reads the runs that are newer than the last such pass, and
writes the missing entries. The upgrade is the same pass over all runs.

With a path of 8 components and 4 label hashes, an entry takes about 240 bytes: 12 GB for 50 million files, in about 256 leaves of
the trie. A lookup by term then makes a binary search in each of some 500 tables. Neither has been measured at that size. Two costs grow
faster than they should: a lookup visits every entry with the same name or bytes, and each incremental backup has all entries.

## Fingerprints

They cannot be turned into entries, because nothing tells a version from the dozen other kinds. They are copied into rows as they are, and
the pass removes those that a document explains. What remains under a file's source or bytes is a deletion, and the bytes need no host name.

## Wrong guesses

- The guard seemed to be enough for an update of rows alone. The check for a stalled request looked only at documents, so the fencing test
  showed a drive's registration that applied after its retry. It now includes the rows.
- The version fingerprint seemed to record every deletion. The earlier release removed it when another file took the path of a deleted
  one that had moved, so the fingerprints of modification times count too.
- The recorded labels of a deleted file seemed enough. A model tester labelled a document after its last `add`, and edited and moved another
  before the first synchronization; both were stored outside their wall. So a released deletion counts as having an unknown protected label, and the
  fingerprints of names give their labels.
- The plan was to add a digest of the content to every run table, so that a listing is exact. A listing only needs to know that the ID exists,
  and the lookup of a changed file reads the record anyway.

## Limits

- A rename does not parse the file again. It keeps a compound of the old name if the text has all its tokens, because a record does not say which
  of the two gave it. A new extension does not change the extracted text.
- An upload that the earlier release left unresolved is no evidence: its record exists for every file that the interrupted command had planned.
