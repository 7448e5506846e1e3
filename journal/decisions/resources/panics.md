# Panics, and work that always fails

## Problem

[A task's panic or endless failure was silent](../../bugs/fixed/resources/panics-and-endless-failures-are-silent.md).

## Design

A task that nobody awaits starts through `spawn_supervised`, and its panic ends the process with status 101. The loops share state
under locks that do not poison, so no restart of one loop is known to be safe, and a restart of the process is tested everywhere.
In a program that only links the library, the panic stops that client's other tasks instead.

Work on one input runs under `catch_panic`, and its panic is a failed attempt: a request, a job's task, a seal, merge or rebuild, the load of
a run, and a batch of the reindexer. `TaskFailures` counts consecutive failures for each item, doubles a delay from 0.5 to 60 s, and gives
`status` those with three or more. It replaced the jobs' backoff and the watchdog's failures. Seals, merges, rebuilds and the rotation back off
only after a panic or invalid data, because they must resume when an outage ends.

## Options that were rejected, by reasoning only

| Option | Why not |
|---|---|
| `panic = "abort"` | One bad job, document or query would end every gateway in turn. The parsers also rely on unwinding |
| `abort()` after a loop's panic | A core file would have the master key |
| The panic's message in the log | It can quote a user's text. The log has the location, and standard error the message |
| The IDs of failing documents for every caller of `status` | A monitor's key may read no document. It gets the kind and the count |
| Keep the old terms of a document that cannot be indexed again | Walls and holds on the new terms would miss it. The analyzer stays inactive until it succeeds, or is replaced or deleted |

## What remains

- Counts are in one gateway's memory, so each gateway shows its own, and a restart resets them.
- A panic in the state machine still ends every server again when it replays the entry.
- While a migration from the first three releases is pending, every 503 names it as the cause.
