# Headers for a load file without a parser process

## Problem

Since a load file [states each message's own headers](../../bugs/fixed/files/load-file-misstates-headers.md), every message of a production was spooled and parsed in its own process. That took 3.5 ms of CPU for each.

## Options

| Option | Verdict |
|---|---|
| One process for many messages | Rejected, [as for uploads](fork-server.md): an exploit in an opponent's message could write other messages' headers into the load file |
| The mail library in the gateway, for small header sections | Rejected: it ends the confinement of a parser |
| Store the headers at the upload | It needs a format, and a reindexing of every stored message |
| **Match a regular subset in the gateway, and confine the rest** | Chosen |

The subset is a section of printable ASCII within the first 64 KiB of a message of at most 1 MiB. It has each of the five headers at most once, without an encoded word, and with mailboxes of the forms
`address`, `name <address>` and `"name" <address>`. One regular expression matches those, and nothing is decoded. A seeded test mutates 30,000 messages, and requires the parser's result for each that is in the subset.

## Result

A production of 2,000 short messages, on 3 servers and a gateway of 4 threads, in three runs of the three release builds side by side, on a machine with a load average of 70 to 120. All load files were equal.

| Build | Seconds | CPU seconds of the gateway and its children |
|---|---|---|
| `c8abd800`, which states the search fields | 0.13 to 0.21 | 0.06 to 0.13 |
| A process for each message | 2.0 to 2.4 | 6.2 to 8.3 |
| Now | 0.11 to 0.19 | 0.07 to 0.09 |

Outlook files, larger messages, and headers with other characters, encoded words, comments or groups still take a process each. I did not measure their share in real mail.
