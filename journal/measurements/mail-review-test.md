# A test of term reports, families and PST files

A model tester that wrote none of the code ran `sealdex local` with one or two gateways, and compared its replies with Python scripts.

## Found and fixed

Each test of `tests/known_bugs/test_families.py` failed before its fix.

| What showed | Cause | Fix |
|---|---|---|
| A wall or a hold on the sender or subject of an attached message missed that message's attachments | They took only the fields of the outermost message | They take those of each message that they are in |
| A sender's own header `X-Gmail-Labels: public` gave `folder:public`, which a key required | Any such header counted | Only one above the first `Received` does. A mailbox whose messages have no `Received` [trusted it](../bugs/fixed/files/sender-assigns-folder-label.md) |
| After 512 bytes of a PST file were zeroed, `add --replace` deleted an intact message with its attachments. The damaged version lacked its walled label, as did the intact one after a repair | The key hashes the readable parts, and the split counted as complete | A replacement keeps the stored items of a damaged one's day. A new item that may be a version of one gets `restored:unreviewed` |

A key without the bodies and attachments would survive damage, but different drafts would then be equal, and the deletion of one would skip the other.

## Not changed

- An [unexpanded copy](../bugs/fixed/files/unexpanded-copy-reveals-attachment.md) of a message inherited no label or deletion of an attachment, and a [damaged version](../bugs/fixed/files/damaged-pst-item-returns.md) of a deleted PST item was stored. Both are fixed.
- A wall refuses `date:2003-01..2003-12`, as the last release does, and a wall or a hold refuses `signed:2003-01..2003-12`. The errors do not name the accepted forms, `2003-01..12` and a range of days.
- An attached message has the date of the outermost one, also in `DOCDATE`.

## Correct

| Check | Input |
|---|---|
| Hits, unique hits, families and groups of a report, and searches with `include_family` | 352 documents; 7 terms with `?`, `NOT w/N` and `NOT pre/N`; 3 scopes; an admin and callers walled by a label and by a word |
| One snapshot | 60 reports while a document changed its word and group every few milliseconds. One got `overloaded`, and 59 were consistent |
| Label changes and exports with `include_family` | None touched any of 60 walled documents |
| Holds with `?` and `NOT w/N`, and a wall with `?` in a phrase | They cover what the search finds. Walls refuse the other forms |
| Files of terms | 58 variants and 10 ambiguous lists. Each gave the same terms, a note or an error with the cause. Formulas in the output are escaped |
| Families after a later expansion, a move, a deletion, an export and import, and a restore | Labels, deletions and links stay |
| Damage of a PST file, after the fix | 82 corruptions and truncations of 3 KB. Each missing word came with a warning, and no replacement lost a stored word |
| A gateway killed after 1,000 of 1,500 members | The other one finished. Reports got 503 meanwhile |
| Short ranges over months and years | 20 ranges on 36 labels that the last release had stored. Its 3 rules and 2 holds kept their meaning |

Not tested: memory with a large mailbox, and the fixes of import retries and renamed files beyond a reading and their own tests.
