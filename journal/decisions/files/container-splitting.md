# Splitting a mailbox or an archive into files

**Problem.** A query combined different messages of a mailbox. Each member has to become a document, with an ID that survives a later version of its container, because labels and deletions hang on it.

## The key of a message

| Option | Why not |
|---|---|
| Its position | Compaction and reordering give one message's wall or deletion to another |
| Its `Message-ID` | It can be missing or repeated. Numbering the repeats makes a key depend on the other messages |
| A hash of its bytes | Mail programs rewrite `Status`, `X-Mozilla-Status`, the envelope line and the line ends |
| A hash without the known status headers | Every program has its own, and one unknown header revives a deleted message |
| The subject and the date | IDs appear in audit logs and in refusals, so they should hold no content |
| **Its day, and a hash of ten identity headers and the body** | Chosen. White space in headers, empty lines and escapes of `From ` do not count |

Only copies that agree in all of those are numbered by their order. A program that removes an attachment from a stored message changes its key.

## Memory

The worker gets the file as a read-only descriptor instead of a pipe, since seccomp already allows `lseek`. So it reads a ZIP file's directory and members in place. It holds one message, or the nested ZIP files that it is in.
The gateway spools each member to a file, and applies the limits itself.

The worker of a debug build split 100,000 messages (210 MB) in 2.3 CPU seconds with 39 MiB of resident memory, and the same mailbox inside a ZIP file in 2.4 with 39 MiB. Each ran once.

## What is not split

A text file that only resembles a series of messages stays one document, because its boundaries are guesses. A gzip file is a container only if its content is one.
An envelope line becomes the header `X-From-Line` only if the message lacks a date or a sender, so other messages keep their bytes.
