# Black-box test of edit distance, duplicates, saved searches and batched uploads

A model tester that had written none of this code ran debug builds as real processes on one loaded machine, with data in memory, and compared the replies with its own plaintext model.
The scripts are not in the repository. The partitioned clusters had 4 gateways and up to about 10 segments.

| Subject | Method | Result |
|---|---|---|
| `word~1`, deduplicated searches, reports and exports, saved searches | Random queries, pages, sorts and updates on about 400 documents, as an admin and as a walled and a granted key. Two thirds of the checks had an undivided index | About 12,000 checks, none wrong |
| The same on a partitioned cluster | Copies added and deleted meanwhile, with 17 kills and pauses | 3,531 replies, none wrong. One search got 503 |
| Duplicate keys | An export and import, a restore, a key rotation, and upgrades from `6692c29` and `fab3d6f` | The same groups |
| Batched and partitioned `add` | 27 random histories of a drive, each also run with the binary of `7af9f76f` | Equal documents and labels after every run. A walled key was refused for a few different files, as it also was in two runs of the old binary |
| Batched `add` | 24,000 files with 5 kills, then copies and moves of deleted files | Exact counts, and none returned |
| Damaged PST items | 1 to 3 flipped bits, before or after an item was walled or deleted | 362 replacements, none showed it |
| Containers in 3 imports and 3 restores | Concurrent deletes of 15 mailboxes, and 7 acknowledged label changes | Every member followed its container |
| `replace-authority`, the store's marker, the slow-search log, metrics, `Sealdex-Hold`, a new tab in Chromium | The manual's steps, once | As documented. No log or metric had a keyword, an ID or a name |

| Found | State |
|---|---|
| A deletion or an export with `-folder:privileged` [took the sent mail of that folder](../bugs/fixed/files/sender-assigns-folder-label.md) | Fixed |
| A deduplicated production [divided families, and merged messages with different recipients](../decisions/search/duplicates.md) | Fixed |
| `~1` missed `ґ` and `ə`, and `～1` was text | Fixed |
| The guide's saved search was refused as ambiguous | Fixed |

These remain, as designed. A walled file in an attached ZIP file does not restrict its message, because that ZIP file is one document.
Messages without a message ID are copies although their `Status` or `Delivery-Address` differs, because those count as headers of the transport.
Members that are imported without their deleted container must be deleted by their own IDs.

Not tested: duplicates of Outlook items, saved searches of people who sign in, the Python client, Firefox, and `replace-authority` with HTTPS.
