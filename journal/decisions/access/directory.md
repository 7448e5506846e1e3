# Keys, groups and walls

## Problem

All API keys were one encrypted setting, so creating 10,000 wrote 26 GiB. A wall was part of a key, so changing one meant
issuing new keys, and nothing named the person behind a request.

## Storage

| Option | Bytes for n keys | Why not |
|---|---|---|
| One setting (released) | n²/2 entries | the problem |
| One setting for each entry | n | settings are never deleted, so revoked keys would pile up for ever |
| A journal with periodic compaction | n log n | needs an atomic write of two settings |
| **1,024 buckets by a keyed hash of the name** | n + n²/2,048 | chosen: one compare-and-swap keeps names unique |

Only the last was built; the other sizes are arithmetic. The released table needs no migration step. It is read as one more bucket, which only
loses entries, so there is no half-migrated state and a paused gateway cannot copy a revoked key back.

## A wall holds at once

A read authenticates against the gateway's replica and runs its barrier beside the search. The released gateway then checked only for a
revocation. Answering 503 after a changed wall would be safe, but an operator who edits a wall and searches at once would see an error.
The gateway keeps the request's JSON and runs the read again under the new rule instead.

## Sign-on

The settings are a directory entry, not part of a bundle, so all gateways agree and a backup has them. The token (since changed, see `journal/decisions/access/people.md`) is a MAC of the person, groups
and expiry, and is sent as a bearer token: no cookie authorizes a request, so there is no cross-site forgery to defend against.

A first sketch took the highest scope and the union of the grants of a person's groups. That lets someone who reads everything
through one group write everything through another, so rights are resolved for each permission.
