# Conditional updates, labels and holds

**Problem.** Servers cannot see which document an update writes, so they cannot compare versions or know what is on hold.

## Conditions

| Option | Verdict |
|---|---|
| Servers reject an update if any other followed its read | At 800 updates a second it would seldom succeed |
| A version counter for each document on the servers | It links a document's updates |
| **The update logs its read index, and readers refuse it if one of its documents was written since** | Chosen. Restricted keys already had such a guard |

- A refused update has used up its request ID. Each round therefore derives the next ID, and a retry follows the chain.
- A retry of an applied `If-None-Match: *` finds its own document. So before any definite error, the writer asks
  whether its ID has applied.
- A request that changes nothing must still use up its key, or a delayed attempt could apply later. It deletes a random hash.
- An ETag is a hash of values. A log index would not survive a seal or a restore.
- A relabeled record references its old content object. At first each seal then restarted that object's purge deadline.

## Holds

A check against the gateway's replica would race with a hold placed through another gateway. Each update and import
names the version of the holds that it checked, and the servers reject any other.

The first version read every replaced record while any hold existed. A firm always has one, so servers would have seen
which record each delete removes. Gateways now search each new run for the holds once, and read only possible matches.

Removing the label that a hold matches would defeat it, so that is refused too. A file that awaits extraction was at
first covered only by the words already known. A model review deleted one; it now counts as a match of any word.

## `add`

A file's source is its host and absolute path. Without the host, two laptops with equal paths would overwrite each other.
The price is one `--replace --keep-labels` after a move. `--sync` finds vanished files through an index term for each
parent directory, instead of a scan of all documents.

## Times

Three local servers, release build, one run each, on 32 cores with a load average of about 75 from other jobs.

| Operation | Small | Large |
|---|---|---|
| `add`, then `add --sync` | 511 contracts: 2.3 s, 0.4 s | |
| Update by query | 511 contracts: 1.0 s | 19,960 documents of 60 keywords: 4.2 s; 200,000: 46 s |
| Delete by query | | 200,000: 20 s |
| Export by query | 511 contracts, 26 MiB: 1.4 s | 19,960 without content: 3.6 s |
| Median put without a hold, with one; `PATCH` | 8.4 ms, 12.3 ms; 11.3 ms | |
| Import under a hold, new and then again | | 200,000: 8.9 s, 8.3 s |

Batches of a change by query run one after another, and each record is read by itself. Neither was tuned.
