# A replacement matches all members before it writes

**Problem.** A split decided about each member while it streamed, by its key. A key is a position: a ZIP entry's name, a copy's number, or a hash
that an edit changes. Model testers moved labels and deletions to other members in 11 ways.

**Invariant.** `match_members` sees all stored members and the whole new file, and has no I/O. The module's table has the order of the evidence.

| If labeled or deleted bytes move to another stored name | Outcome |
|---|---|
| Refuse the file | Rejected: each nightly export that numbers its messages would fail, and a split that an import has committed cannot be refused |
| Keep ID = name, and move the labels | Rejected: a crash between two batches has overwritten the labels that the second needs |
| **The content keeps its ID, and the newcomer gets a number** | Chosen. No write destroys an input of a later one, so a resumed split matches again |

A member without labels of its own still takes the ID of its name, as programs expect. So does one that is only renamed.

An edit and a renumbering can look the same: `a.txt` has new bytes, and the old ones are in `old.txt`. The new bytes then get the labels as unverified
ones. New bytes under a deleted member's name are not stored, and an empty member says so, unless the file has the deleted bytes elsewhere.

A deleted member's record has no hash. I first took any deleted bytes for its own, and the model test lost an entry that another container had deleted.
An entry now names the bytes of each deleted ID. After a move of the container, and for earlier deletions, any deleted bytes still count.

A message without its ID is compared with the replaced ones by its sender and minute. The day would restrict unrelated mail, and an edit keeps the time.

## Parsers without a new analyzer

A fix of the splitter must not change a stored member. The pieces of a message that `Content-Length` now joins stay as they are, because joining them
would make each later version of a held mailbox fail. A garbled attachment name stays in the key. PST items keep their keys, and those of contacts no
longer count as an identity.

## Costs

A replacement or a resumption walks the file once more, without extraction, and holds a summary of each member. A protected `folder:` label that an admin
has removed returns at the next replacement. An ID can differ from its entry's name.
