# One import of several requests

**Problem.** A job keeps the deletes since its own start, but a large or piped input takes several requests.

| Option | Why not |
|---|---|
| One job with a part for each request | A job has one digest, one result and one position in its input. Its retries would change too |
| Sending the first request's log index | Seals record writes only while a job is open, so those between two requests are unknown |

**Choice.** The client sends one random key with all requests. It names a job without steps, which only keeps seals recording. Each request
is a job as before, and loads the writes since the parent began, like a part of a restore. The client cancels the parent at the end, or
it expires. If it has expired or its record has overflowed, the next request gets 410, and `--start-line` continues.

Seals do not record imports. So a write with a precondition may already have been followed by an earlier request's line, and then the last
line must win. Such a write counts only while its document is absent.

**Cost.** Three more commands for each request, and a seal if an update has followed the parent. An import of one request has no parent,
unless it is piped.
