# A sign-in or a name fails in common deployments

Found by a model tester, from the reports of similar products. All were tested with mock providers; no real one was.

| Fault | Fix | Rejected |
|---|---|---|
| Another application's non-ASCII cookie hid the whole `Cookie` header, so a sign-in failed and a sign-out left its session valid | The header is split as bytes | |
| Entra refuses `/userinfo` for an access token with an API scope | 401 and 403 are ignored if the ID token has the name and the groups | Not asking, or ignoring every failure: [an unverified address](unverified-address-signs-in.md) would sign in, during an outage at least. Missing groups stay fatal, because walls name groups |
| Entra names custom signing keys only if the discovery URL has `?appid=` | The query of `--issuer` goes to that URL, and is no part of a person's identity | A separate setting changes the stored format. Always adding the client ID sends other providers a parameter that they do not define |
| A proxy that decodes `%2F` broke every route with a name in its path | Any path parameter may be `-`, with its value in the query string | |

**Tests.** Every sign-in of the gateway's tests has a foreign cookie. `a_refused_userinfo_request_blocks_a_sign_in_only_if_the_token_lacks_the_name_or_groups`,
`the_query_of_an_issuer_selects_signing_keys_and_changes_no_identity`, `names_that_a_proxy_may_resolve_are_not_in_the_path`.
