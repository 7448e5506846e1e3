# Enforcing API keys on stateless gateways

**Problem.** Keys must work and stop working on all gateways at once, and a keyword rule must hold for counts and for
updates, without slowing searches. The options below were compared by reasoning and tests, not by timing.

## Revocation

The key table is an encrypted setting in the log, and each gateway's replica lags by up to about 100 ms.

| Option | Cost | Flaw |
|---|---|---|
| Trust the replica | none | a revoked key works a little longer, and can read documents written after its revocation |
| A read barrier before each request | one more round trip for each search | |
| Check before the request, and again after its own barrier (chosen) | one version comparison and one lookup | a search that is refused has already run |

Updates by a created key do run a barrier first, since they cannot be taken back. An unknown key causes a barrier too, so
a key works everywhere as soon as its creation is acknowledged. The first version checked only at the request head. A client
could then have opened a put or an import, waited for the revocation, and sent the body. Both now check again after reading.

## Rules

Filtering results in the gateway would need the keywords of every match, and would make counts and pages wrong. Instead
`require` and `deny` are appended to the query. Two traps came up:

- `{"keywords": []}` becomes a valid query once `require` is appended, and lists all permitted documents. The test for an
  empty query therefore comes first.
- A search cannot tell a keyword from a word of the content. Get and update checks must use the same union, or a document
  could be hidden from searches and still be readable by ID.

Bulk import replaces documents without reading them, so it cannot enforce a rule. A restricted import runs as checked batches.

Deleting a hidden document could answer 200, like an unknown ID. We chose 403: a put reveals the ID anyway, and 200 would
acknowledge a delete that did not happen.
