# No request applies after its retry

**Problem.** Two schedules brought a deleted document back. An import on a paused gateway retried under a new
session. And a put that waited in a paused gateway's socket took its `first_index` only when it was proposed, so the
servers, which had forgotten its retry after 262,144 commands, took it for new.

## When did a request arrive?

The servers need a log index from before the retry was sent.

| Option | Verdict |
|---|---|
| The replica's index when the request is parsed | After a pause, the replica may catch up first |
| The index of some seconds ago | Assumes that a running gateway reads every socket within that time |
| The index at the previous response on the connection | Also covers delays in the network, but idle connections would have to be closed |
| A token from the client | Existing clients send none |
| The index before a system call last found the socket empty | Chosen. It needs no clock |

The index advances in steps of 16,384, and each step costs an idle connection one `poll`. tokio's cached
readiness cannot replace that call, because it is stale right after a pause.

An old index would refuse every upload that lasts longer than the window. So a long request proposes its own ID with a
command that is always rejected. If the servers do not know the ID, the request advances its index.

## Imports

An import commits many times, so one request ID cannot cover it. Its last command now carries that ID, and every
publication first asks whether the ID is known. That check and the publication are not atomic, and need not be: a
later delete is either in the tail, which overrides every run, or its seal fails the publication's compare-and-swap.

A person who repeats a command sends no key, or a new one. Three more rules cover that:

1. An import has one session for its whole life, and fails once that has expired.
2. An import is skipped if one with the same documents began later and has finished. **A mistake** on paper was to
   skip it after any equal import that *finished* later. That one may have stored a document before a delete which
   this one must override.
3. A request that has waited through a pause of 10 s is refused. After a shorter pause, an import is refused if an
   equal one may have begun meanwhile. These use the process's own monotonic clock.

Rejected: letting every update during an import win. The importer would need each update since its start, but a seal
can remove updates that a gateway has not seen. Every such gap would fail a restore of many hours.

## The fingerprint

It now covers every field of a file, also the text that the gateway extracted. If a parser times out in one attempt
only, the retry gets 409. That is true, because the two updates differ, and the alternative was to acknowledge an import
with other text without applying it.
