# Duplicates

**Problem.** A model tester's 300 duplicates counted twice in searches, reports and productions. The count must be exact, use only the copies that the caller may read, and tell servers nothing about which documents are equal.

## Where the key is

| Option | Outcome |
|---|---|
| Read the record of each match | Rejected: servers would see the matches of every such search |
| Mark duplicates when they are added | Rejected: the first copy may be walled, deleted or outside the query |
| A hidden field of the facet index | Rejected: owners would send a key for each match, and a section's size would depend on the number of distinct keys |
| **A column of 16 bytes in each run's table** | Chosen. Every gateway has all tables, so the coordinator compares the ordinals that owners return anyway |

A run without a file has no column. Texts have no key, because it would add 1.6 GB to each gateway at 100 million (calculated). 50 million files add 0.8 GB.
With 8 bytes, two of those would collide with a probability of 1 in 15,000, and a sender could construct a pair.

Custodians come from the facet index, here or on an owner (`list-values`), and only for the groups of the page. Reading the copies' records would have linked them.

## One snapshot

I first meant to add the omitted IDs to an ordinary second search, as families do. If the kept copy is deleted between the two, that omits every copy. So both searches pin one snapshot.
The second always counts, because a page that stops early would show how many matches were omitted.

## What is equal

A member's key could not serve: it includes `Received`, so that two deliveries are two members, and a message file has none.

- With a message ID, only the author's headers count. Without one, every header counts that is not known to come from the transport, since a typed `Amount: 5` can be the content.
- `Bcc` counts. Otherwise the copy that stands for all could lack a recipient. A model tester found the same for `Resent-To` and `X-Bcc`.
- A body that a relay has encoded again is another message. The error is on the side of producing one document too many.
- An attachment's key derives from its message's. With the hash of its bytes, a production would lack attachments of messages that it has.

The lowest ID first stood for each group. If a query omitted one custodian's attachment, a production then had her message and another's attachment, without a link. Now the family with the most matches comes first.
A tie goes to the lowest ID of a family, not of a member: `a.eml` precedes `a.eml (1).eml`, but its attachments follow that one's.
If no copy has all matching parts, the family is still divided.

`clients/python/tests/test_review_example.py` runs the guide's commands, and compares the report and the load file with a script that reads the mailboxes.
