# Saved searches

**Problem.** A person wants the documents that have matched a query since she last looked, and must miss none.

| Option | Outcome |
|---|---|
| The log index of each document's last write, compared with that of the last look | Rejected. It misses a document that a removed wall or a new grant shows, lists every relabeled one again, and needs another column in every table |
| A label for each seen document | Rejected: an update for each match, and readers cannot write |
| The client keeps the seen set | Rejected: it would not follow a person to another device |
| The seen set in a row, at its real size | Rejected: the update would show servers the number of matches |
| **The seen set in a row of a size that the owner chooses** | Chosen. 8 bytes for each of `max_matches`, so 80 KB for each look by default |

A digest covers the ID and the duplicate key, so a changed file is new again. A text has no such key. The digests have a random key, and a new match equals one of 100,000 with a probability of 5 in 10^15 (calculated).

Listing marks nothing. It returns the next seen set as a receipt, which a second request stores. So a lost reply, a closed pipe, a document that arrives between the two requests and two concurrent looks
can each list a document twice, but never omit one. For the same reason, saving the same query again keeps the set.

Every gateway holds all rows, so the sum of `max_matches` is limited to 1 GiB. Backups omit these rows.
