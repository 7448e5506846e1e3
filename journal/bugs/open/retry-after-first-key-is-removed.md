# A retry of the second release's request applies again once the first master key is gone

**Found by** a model review. **It has no fix within the promises of a rotation.** A put is logged with a key by release `fab3d6f`. The cluster is upgraded, its master key rotated and the old one removed, all within 262,144 commands. The retry is then a new request.

**Cause.** That release derived the request ID and the fingerprint directly from the master key with a PRF. The log has only their outputs, so no migration can convert them, and without that key nothing tells the retry from a new request.

**Why no fix exists.** Take two runs. In the first, a put with key K is logged before the upgrade, its document is deleted, and the put is retried. In the second, the logged put had
another key, and the last request is a new one, which must be stored. The requests are equal, and the logs differ only in one output of the PRF. Telling them apart means evaluating that PRF
under the first master key. No weaker secret allows that: it is keyed BLAKE3, whose fixed prefix has 44 bytes, less than one block, so there is no intermediate state to keep. A rotation promises that
nothing on the gateways and servers reveals the old key. Refusing both requests is safe, but has no end: the window advances only with the updates that would be refused.

| Option | Verdict |
|---|---|
| Keep the first key under the new one while the window has such a request | The new key and any disk image of that period would then read all earlier data for good, which the rotation exists to prevent |
| Refuse every request with a key until those have left the window | Stops all of the product's own clients, for ever on a quiet cluster |
| Refuse them only without [`Sealdex-Log-Index`](../fixed/updates/request-held-past-window-applies-again.md), which no client of that release sends | Still stops every other program that sends a key |
| Refuse the removal of the key while the window has such a request | Request IDs do not show their release, and the window of a quiet cluster never advances |
| Fill the window with empty commands during the rotation | The retry still applies again |

**Test.** `request_of_an_earlier_release_keeps_its_idempotency_key_after_a_rotation` is marked as expected to fail.
