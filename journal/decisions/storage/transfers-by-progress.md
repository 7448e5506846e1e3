# A transfer fails only when it makes no progress

## Problem

Fixed timeouts made [three kinds of transfer restart without end](../../bugs/fixed/storage/transfers-restart-on-a-slow-link.md) on a slow link. They also had a use:
they freed a reader from a server that sends slowly on purpose. A reader cannot tell that from a slow link of its own by looking at one transfer.

## Design

`run_while_progressing` fails a transfer when a count of bytes has not grown by one TLS record for an idle timeout. Calls to servers and S3 requests differ only in the count.

| What counts as a call's progress | Why not, or why |
|---|---|
| Its own bytes | It waits behind other calls on its connection: for 34 s behind one fragment at 25 Mbit/s, by calculation |
| Any received frame, as for a connection's silence | A server with a hung disk sends heartbeats |
| Bytes written to the socket | The send buffer hides the last 4 MiB. The count subtracts what the peer has not acknowledged |
| **The connection's requests and replies** | Others' traffic would keep a withheld reply waiting. So a call also fails once the server answers one that was sent an idle timeout after it was first overtaken |

A reader that has another source hedges, and keeps both transfers. On a full link every read is late, and hedges would triple the bytes. So one large read at a time may hedge,
and unless the hedge wins quickly, the next waits for four times that read's duration.

- **A wrong guess:** at first the gate paused only after a slow hedge. But the oldest read gets the turn, and is about to end anyway, so useless hedges looked quick.
  The unit test of a full link showed that.
- **Not built:** a hedge delay from measured rates has nothing to go by at a cold start, and a slow server can raise it. The budget of the searches' hedges can run out, and then a slow server holds its reader.

The check of all fragments of an object has no other source. It gives the slowest minority four times the time of the others, plus the idle timeout.
A gateway retries a part of an index for 20 s before it discards the others. Packing doubles its interval after each failure, up to a minute.

## Results

Single runs on a shared machine, with the link shaped on loopback.

| | Before | After |
|---|---|---|
| First search at 20 Mbit/s, in eleven runs after the change | none in 166 s; 410 MiB | 33 to 55 s; 80 to 139 MiB |
| Traffic 90 s after the last of 36 uploads at 25 Mbit/s; then an upload of 200 KB | a full link; 8 to over 60 s | none; 0.2 s |
| A file of 70 MiB at 25 Mbit/s | 503 | stored |
| An S3 backup of 272 MiB at 10 Mbit/s, which needs 228 s | 17 MiB stored in 270 s | complete in 234 s |

The slower starts received a further 37 MB in equal parts from ten servers, probably for the audit of the new objects. With two of five servers at 400 kbit/s, the first search took 3.3 s.

## Costs and limits

- A server that sends 16 KiB in each idle timeout can prolong a call that has no other source, such as rebalancing's check of its own fragment.
- After a useless hedge, a read from a slow server waits longer for its own: at most 50 hedge delays for each read before it, which is 9 s for a part of an index.
- The download of the cluster state counts only whole chunks as progress, and [still fails at 5 Mbit/s](../../bugs/open/large-state-on-a-slow-link.md).
