# Attachments as documents

**Problem.** A review counts, labels and withholds an attachment by itself, but produces it with its message.

| Question | Chosen | Rejected |
|---|---|---|
| What is an attachment? | A member of the message's container. Labels, holds, deletions, moves and resumption then apply as they are | A container inside a container, which needs every one of those rules again |
| Where is the family? | In the ID, and two index terms mark parents and attachments. A move changes nothing | A label, which users can change and which grants access. A term for each family shows servers its size and repeats |
| How is it searched? | List the matches that have a family and all attachments, and add their IDs to the query. The cost grows with the attachments that the caller may read | A search for each family, whose number shows the count of matches |
| What does the message store? | Its bytes without the expanded parts | The whole message, through which a walled or deleted attachment stays readable |
| The mail fields of an attachment | Those of its message | None: a wall or a hold on a person or a period would cover less than before the expansion |

A part stays in the message if its bytes alone would be read differently, as with a declared character set or a damaged encoding.

`include_family` searches several times, in one pinned snapshot. A change of labels with it is refused if the change can end a match, because a retry would then miss the rest of that family.

## Productions

A production has no manifest, because IDs are paths on the firm's drives and labels hold its opinions. For the same reason a match that a wall hides during the export fails it:
a row could not say what is missing. Each document has one number, since nothing renders pages.
