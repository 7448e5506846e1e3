# A recovery waits for a gateway that was revoked just before a power loss

Found by a model tester, in a [directed schedule](../../../measurements/old-disk-and-retry-campaigns.md#finds).

**How it showed.** Every process was killed directly after `sealdex node revoke-gateway`, and one server of three did not return. The other two waited for the revoked gateway until
an admin ran `sealdex node accept-loss`. Nothing was lost.

**Cause.** A starting server disregards a gateway only if an applied state revokes it, and it starts from its snapshot. The revocation orders a snapshot, but was acknowledged up to a second before that.

**Fix.** The request asks each server that is up for that snapshot, and waits up to 10 s for it. A server that fails to write it does not fail the request, because the revocation has applied.

**Other option.** A starting server could trust the entries up to `log/applied`. That file is never synced, so it would not cover a real power loss.

**Test.** `test_majority_restarts_without_a_gateway_that_was_just_revoked` in `tests/known_bugs/test_storage.py`.
