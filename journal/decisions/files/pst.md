# PST files and large mailboxes

**Problem.** Custodians' mail arrives as PST files of many gigabytes. They were stored unread, or refused above 1 GiB.

| Option | Result |
|---|---|
| `readpst` or libpff as a program | Another package to install, in C, under the GPL or LGPL |
| All layers of Microsoft's `outlook-pst` 1.2 | Its messaging layer reads no attached message, and drops a damaged table without an error |
| **Its layer of nodes and blocks, and our own properties and tables** | Chosen. It verifies the checksums, decodes both encodings and both formats. The layer above has 150 lines |

An item becomes an MSG file, not an EML file: that copies its properties without a conversion, keeps appointments and contacts, and needs no second parser.
The bytes are deterministic. The key hashes the subject, the time, the people, the bodies and the attachments, so a read flag or a move changes no key.

Items come from the index of all nodes, not from the folders' tables, so a damaged folder hides none.

A folder is a label of one fixed field. Labels grant access, and anyone can send a message with `X-Gmail-Labels: client:acme`.

## Size

Contents, backups and the split already streamed. So only the limits changed: 64 GiB for a file that begins like a container, and a timeout and a limit of expanded bytes that grow with the file.
Other files keep 1 GiB, because their parsers hold them in memory.

A batch of members took about 10 s in a trial, and any gateway takes a change over after 5 s without a batch. So all would have loaded and split a large file. That timeout now grows by about the time to load it.

A transfer is not resumable; that needs upload sessions in the API. The expansion takes far longer, and already resumes.

[Measurements](../../measurements/review.md)
