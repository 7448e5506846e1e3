# People in the directory, and labels that walls protect

## Problem

A token held a person's name and groups, and the cluster stored nothing of them. So a token could not be revoked, 80 group GUIDs overflowed
nginx's header buffer, a key could not have its person's groups, and a new name escaped a wall. These are design choices; nothing was timed.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where groups are | in a directory entry for each issuer and subject, written only when it changes | only the configured groups in the token: a later wall on another group would miss |
| Revocation | a generation and at most 64 revoked token IDs in that entry | a list of live sessions: a write for every sign-in |
| The provider's session | a cookie that adds `prompt=login` until the next success | `end_session_endpoint`: it is optional, and needs a second registered URI |
| A key whose person never signed in | 403, if sign-on is enabled | applying every group wall: the person may have no grant at all |
| A name that two subjects have had | walls apply to both, exceptions to the first, and a key gets what both have | the latest holder: whoever can edit an address would inherit an exception |
| Keycloak's `/a/b` | walls match the path, its parents and its segments; grants only the path | the last segment for grants: `/guests/admins` would become `admins` |
| The scope `groups` | requested if advertised, and dropped after `invalid_scope` | always requesting it: a provider can advertise a scope that this client lacks |
| A replaced admin key | the cluster records each gateway's key hash; `bundle` copies the newest `api.key` | only the latter: bundles move to other machines |

## Labels that walls protect

One reference-counted table holds the terms of all walls. A `Restriction` without the admin scope points to it, and
`check_replacement` compares the old and the new record in the conditional update path that every route shares.

The cost: once a wall exists, a write key without a rule imports in checked batches. It also reads each version that it replaces, which servers
see, unless the resident index shows that no protected label is lost (`Restriction::certainly_allows`).

A delete is still allowed, so a writer can delete a document and put it again without the label, as they can store a copy under another ID.
