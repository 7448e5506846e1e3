# A recovery waits for a gateway that was revoked just before a power loss

Found by a model tester. **This is still open.**

**How it shows.** Every process is killed directly after `sealdex node revoke-gateway`, and one server of three does not return. The other two wait for the revoked gateway until
an admin runs `sealdex node accept-loss`. Nothing is lost. With 10 s between the revocation and the power loss, they did not wait.

**Cause.** A starting server disregards a gateway only if an [applied state revokes it](../../../docs/internals/consistency.md#a-servers-start), and a restart forgets that the last commands were applied.

**Test.** None in the project. It was seen in a [directed schedule](../../measurements/old-disk-and-retry-campaigns.md#finds).
