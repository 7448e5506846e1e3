# What a sign-out revokes

**Problem.** Each tab signs in by itself and has its own token. A sign-out revoked the token of each open tab. One that was showing
another site kept a valid token until it expired.

| Option | Result |
|---|---|
| Revoke all of the person's tokens | Also signs out their other computers, and misses another person's tab in this browser |
| Keep every token in `localStorage` | Writes bearer tokens to disk |
| **One session ID for each person and browser, in a signed cookie** | One revocation covers every tab, even if the requesting tab's token has expired |

The cookie has its own key, so it is no credential. It lists the last four people, because the ID token's cookie already takes most
of nginx's 4 KiB for headers. A revoked ID is never continued, so a lost sign-out reply does not lock the browser out.
